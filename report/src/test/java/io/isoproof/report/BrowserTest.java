package io.isoproof.report;

import static io.isoproof.report.RunFixture.READ_SKEW;
import static io.isoproof.report.RunFixture.SERIAL;
import static io.isoproof.report.RunFixture.WRITE_SKEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.core.fault.FaultTypes;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogType;

/** Opens reports in headless Chromium and leaves screenshots in target/screenshots. */
@Requires(Prerequisite.CHROMIUM)
class BrowserTest {
  private static ChromeDriver browser;

  @TempDir private Path directory;

  @BeforeAll
  static void startBrowser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium"))
            .addArguments(
                "--headless",
                "--window-size=1280,900",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run")
            .addArguments(
                "--disable-background-networking", "--disable-component-update", "--disable-sync")
            .addArguments("--host-resolver-rules=MAP * ~NOTFOUND");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver"))
                .build(),
            options);
  }

  @AfterAll
  static void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @AfterEach
  void assertNoErrorAndNoRequest(TestInfo test) throws IOException {
    Path screenshots = Files.createDirectories(Path.of("target/screenshots"));
    Files.write(
        screenshots.resolve(test.getTestMethod().orElseThrow().getName() + ".png"),
        browser.getScreenshotAs(OutputType.BYTES));
    assertThat(browser.manage().logs().get(LogType.BROWSER)).isEmpty();
    assertThat(browser.executeScript("return performance.getEntriesByType('resource').length"))
        .isEqualTo(0L);
  }

  @Test
  void validRunShowsEachModelsVerdict() throws IOException {
    openReport(new RunFixture().addTransactions(WRITE_SKEW));

    assertThat(readFirstScreen("#verdict")).isEqualTo("Valid");
    assertThat(readFirstScreen("#model-snapshot-isolation")).startsWith("valid");
    assertThat(readFirstScreen("#model-serializable")).startsWith("invalid");
    assertThat(browser.findElements(By.id("anomalies"))).isEmpty();
  }

  @Test
  void invalidRunShowsTheCycle() throws IOException {
    openReport(
        new RunFixture()
            .addTransactions(READ_SKEW)
            .addHealedFault(FaultTypes.PARTITION, 8, 14, true));

    assertThat(readFirstScreen("#verdict")).isEqualTo("Invalid");
    assertThat(readFirstScreen("header")).contains("G-single-item");
    assertThat(readFirstScreen("#incident-1")).contains("G-single-item", "during fault 1");
    browser.findElement(By.cssSelector("#incident-1 a")).click();
    assertThat(readFirstScreen("#G-single-item svg")).contains("T1", "T2", "did not see");
  }

  @Test
  void unknownRunShowsGapsAndUndoCommands() throws IOException {
    openReport(
        new RunFixture().addTransactions(SERIAL).addGap().addStuckFault("n1", "kill -CONT 4711"));

    assertThat(readFirstScreen("#verdict")).isEqualTo("Unknown");
    assertThat(readFirstScreen("#gaps")).contains("line 5", "process 9");
    assertThat(readFirstScreen("#stuck-faults")).contains("pause n1", "kill -CONT 4711");
    assertThat(readFirstScreen("#models")).contains("unknown snapshot-isolation");
  }

  @Test
  void draggingOnOnePlotZoomsAllAndHoveringNamesTheFault() throws IOException {
    openReport(
        new RunFixture().addTransactions(READ_SKEW).addHealedFault(FaultTypes.CRASH, 25, 35, true));
    List<?> fullRanges = listDistinctTimeRanges();
    WebElement plot = browser.findElements(By.className("u-over")).get(1);
    browser.executeScript("document.getElementById('timeline').scrollIntoView()");

    new Actions(browser).moveToElement(plot).perform();
    assertThat(browser.findElement(By.id("cursor-faults")).getText()).isEqualTo("#1 crash n1");

    new Actions(browser)
        .clickAndHold()
        .moveByOffset(100, 0)
        .moveByOffset(100, 0)
        .release()
        .perform();
    assertThat(listDistinctTimeRanges()).singleElement().asString().matches("30 to 4[0-9]");

    browser.findElement(By.id("reset-zoom")).click();
    assertThat(listDistinctTimeRanges()).hasSize(1).isEqualTo(fullRanges);
  }

  @Test
  void markupStaysText() throws IOException {
    String markup = "</script></title><img src=x onerror=document.title=1>'&amp;";
    String fields =
        ":node \"node%1$s\", :error \"error%1$s\", :value [[:append \"key%1$s\" \"element%1$s\"]]"
            .formatted(markup);
    openReport(
        new RunFixture("name" + markup, 60)
            .addTransaction(":type :fail, " + fields)
            .addTransactions("[:r \"key%1$s\" [\"element%1$s\"]]".formatted(markup))
            .addStuckFault("target\"" + markup, "undo" + markup)
            .addProcessExit("reason" + markup));

    assertThat(browser.findElements(By.tagName("img"))).isEmpty();
    assertThat(browser.getTitle()).isEqualTo("invalid: name" + markup);
    String text = browser.findElement(By.tagName("body")).getText();
    for (String field :
        List.of("name", "node", "error", "key", "element", "target\"", "undo", "reason")) {
      assertThat(text).contains(field + markup);
    }
  }

  private void openReport(RunFixture run) throws IOException {
    run.writeReport(directory);
    browser.get(directory.resolve("report.html").toUri().toString());
  }

  /** Returns the text of an element that must be visible without scrolling. */
  private static String readFirstScreen(String selector) {
    WebElement element = browser.findElement(By.cssSelector(selector));
    assertThat(
            browser.executeScript(
                "return arguments[0].getBoundingClientRect().bottom <= innerHeight", element))
        .as("%s is on the first screen", selector)
        .isEqualTo(true);
    return element.getText();
  }

  private static List<?> listDistinctTimeRanges() {
    return (List<?>)
        browser.executeScript(
            "return [...new Set(charts.map(({scales: {x}}) => `${Math.round(x.min)} to ${Math.round(x.max)}`))]");
  }

  private static File findProgram(String name) {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getenv("PATH"))
        .map(parent -> new File(parent, name))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow(() -> new AssertionError(name + " is not on PATH"));
  }
}
