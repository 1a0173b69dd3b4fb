package io.isoproof.report.html;

import java.util.List;

/**
 * The page of a directory of campaigns, and the model of campaign.jte.
 *
 * @param outcome the keyword of the latest campaign's outcome
 * @param tests those of the latest campaign
 * @param index the runs of all campaigns
 */
public record CampaignPage(
    String name, String outcome, String reason, List<TestRow> tests, RunIndex index) {
  /**
   * One combination of a matrix.
   *
   * @param detail the reason of its outcome
   */
  public record TestRow(String title, String outcome, String detail, List<RunSummary> runs) {}

  public String formatHtml() {
    return Templates.renderTemplate("campaign.jte", this);
  }
}
