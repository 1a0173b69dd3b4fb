package io.isoproof.report.html;

import io.isoproof.proof.AnomalyType;
import io.isoproof.report.ProofFile;
import java.util.List;

/**
 * The examples of one anomaly type.
 *
 * @param renderedExamples the HTML of the examples that fit the report's size limit
 * @param omittedFiles the other examples, which the report only names
 */
public record AnomalyGroup(
    AnomalyType type, List<String> renderedExamples, List<ProofFile> omittedFiles) {}
