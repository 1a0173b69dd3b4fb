package io.isoproof.campaign;

import io.isoproof.core.storage.DurableFiles;
import io.isoproof.run.config.ConfigurationException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The directory of successive campaigns. Each has a subdirectory with its state and its runs. */
public record CampaignDirectory(Path root) {
  private static final String STATE_FILE = "campaign.json";
  private static final String LOCK_FILE = "campaign.lock";
  private static final String NAME_PATTERN = "\\d{4,9}-\\d{8}T\\d{6}Z";

  /** Returns whether {@code directory} is that of one campaign. */
  public static boolean holdsCampaign(Path directory) {
    return Files.exists(directory.resolve(STATE_FILE));
  }

  public static CampaignState readCampaign(Path directory) throws IOException {
    return DurableFiles.readJson(directory.resolve(STATE_FILE), CampaignState.class);
  }

  public boolean exists() {
    return Files.exists(root.resolve(LOCK_FILE));
  }

  /** Creates the directory if needed, and excludes other campaigns until the channel is closed. */
  public FileChannel lockDirectory() throws IOException {
    if (!exists()
        && !DurableFiles.listDirectory(Files.createDirectories(root)).stream()
            .allMatch(path -> path.endsWith("lost+found"))) {
      throw new ConfigurationException(
          root + " is not empty. Give campaigns a directory of their own.");
    }
    FileChannel channel =
        FileChannel.open(
            root.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() != null) {
        return channel;
      }
    } catch (OverlappingFileLockException _) {
      // This process holds the lock.
    }
    channel.close();
    throw new ConfigurationException("another campaign is running in " + root + ".");
  }

  /** Returns the campaigns, oldest first. */
  public List<CampaignState> listCampaigns() throws IOException {
    List<CampaignState> campaigns = new ArrayList<>();
    for (Path directory : DurableFiles.listDirectory(root)) {
      String name = directory.getFileName().toString();
      if (name.matches(NAME_PATTERN) && holdsCampaign(directory)) {
        CampaignState campaign = readCampaign(directory);
        if (campaign.name().equals(name)) {
          campaigns.add(campaign);
        }
      }
    }
    campaigns.sort(Comparator.comparingInt(CampaignDirectory::parseNumber));
    return campaigns;
  }

  /** The number orders campaigns even if the clock is set back. */
  static String createName(List<CampaignState> earlierCampaigns, Instant startTime) {
    return "%04d-%s"
        .formatted(
            earlierCampaigns.isEmpty() ? 1 : parseNumber(earlierCampaigns.getLast()) + 1,
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'")
                .withZone(ZoneOffset.UTC)
                .format(startTime));
  }

  private static int parseNumber(CampaignState campaign) {
    return Integer.parseInt(campaign.name().substring(0, campaign.name().indexOf('-')));
  }

  void writeCampaign(CampaignState campaign) throws IOException {
    DurableFiles.writeJson(root.resolve(campaign.name()).resolve(STATE_FILE), campaign);
    DurableFiles.syncPath(root);
  }

  Path resolveRun(CampaignState campaign, String runName) {
    return root.resolve(campaign.name()).resolve(runName);
  }
}
