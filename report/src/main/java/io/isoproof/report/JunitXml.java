package io.isoproof.report;

import io.isoproof.checker.CheckResult;
import io.isoproof.proof.Proof;
import io.isoproof.proof.explain.ProofExplainer;
import io.isoproof.run.log.FaultRecord;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/**
 * Formats a report as a JUnit test suite that passes exactly when the exit code is 0. An invalid
 * history is a failure; an unknown verdict and a stuck fault are errors.
 */
final class JunitXml {
  static final String FILE_NAME = "junit.xml";

  private enum Status {
    PASSED,
    FAILURE,
    ERROR
  }

  private record TestCase(String name, Status status, String message, String detail) {}

  private JunitXml() {}

  static String formatReport(CheckReport report) {
    List<TestCase> testCases = new ArrayList<>(List.of(createVerdictCase(report.result())));
    if (report.isRun()) {
      testCases.add(createFaultCase(report.runLog().getStuckFaults()));
    }
    String suiteName =
        report
            .runLog()
            .findRunStart()
            .map(start -> "isoproof." + start.configuration().name())
            .orElse("isoproof.check");
    StringWriter output = new StringWriter();
    try {
      writeSuite(
          XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(output), suiteName, testCases);
    } catch (XMLStreamException exception) {
      throw new IllegalStateException("cannot format " + FILE_NAME, exception);
    }
    return Formats.replaceUnprintable(output + "\n");
  }

  private static TestCase createVerdictCase(CheckResult result) {
    StringBuilder detail = new StringBuilder();
    result.gaps().forEach(gap -> detail.append(gap.description()).append('\n'));
    for (List<Proof> proofs : result.proofs().values()) {
      detail.append(ProofExplainer.explainProof(proofs.getFirst()).toPlainText());
    }
    Status status =
        switch (result.verdict()) {
          case VALID -> Status.PASSED;
          case INVALID -> Status.FAILURE;
          case UNKNOWN -> Status.ERROR;
        };
    String name = "history is valid (" + Formats.joinNames(result.models()) + ")";
    return new TestCase(name, status, result.reason(), detail.toString());
  }

  private static TestCase createFaultCase(List<FaultRecord> stuckFaults) {
    return new TestCase(
        "all faults are healed",
        stuckFaults.isEmpty() ? Status.PASSED : Status.ERROR,
        "Stuck faults: " + stuckFaults.size(),
        stuckFaults.stream().map(Formats::describeStuckFault).collect(Collectors.joining("\n")));
  }

  private static void writeSuite(XMLStreamWriter xml, String name, List<TestCase> testCases)
      throws XMLStreamException {
    xml.writeStartDocument("UTF-8", "1.0");
    xml.writeCharacters("\n");
    xml.writeStartElement("testsuite");
    xml.writeAttribute("name", name);
    xml.writeAttribute("tests", Integer.toString(testCases.size()));
    xml.writeAttribute("failures", Long.toString(countCases(testCases, Status.FAILURE)));
    xml.writeAttribute("errors", Long.toString(countCases(testCases, Status.ERROR)));
    for (TestCase testCase : testCases) {
      xml.writeCharacters("\n  ");
      writeCase(xml, name, testCase);
    }
    xml.writeCharacters("\n");
    xml.writeEndDocument();
    xml.close();
  }

  private static void writeCase(XMLStreamWriter xml, String suiteName, TestCase testCase)
      throws XMLStreamException {
    xml.writeStartElement("testcase");
    xml.writeAttribute("classname", suiteName);
    xml.writeAttribute("name", testCase.name());
    if (testCase.status() != Status.PASSED) {
      xml.writeStartElement(testCase.status().name().toLowerCase(Locale.ROOT));
      xml.writeAttribute("message", testCase.message());
      xml.writeCharacters(testCase.detail());
      xml.writeEndElement();
    }
    xml.writeEndElement();
  }

  private static long countCases(List<TestCase> testCases, Status status) {
    return testCases.stream().filter(testCase -> testCase.status() == status).count();
  }
}
