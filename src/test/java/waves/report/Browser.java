package waves.report;

import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** A headless Chromium that reaches only this machine. Without one, the test is skipped. */
public final class Browser implements AutoCloseable {
  private final ChromeDriver driver;

  public Browser() {
    Optional<File> chromium = onPath("chromium");
    Optional<File> chromedriver = onPath("chromedriver");
    assumeTrue(chromium.isPresent() && chromedriver.isPresent(), "needs chromium and chromedriver");
    var options =
        new ChromeOptions()
            .setBinary(chromium.orElseThrow())
            .addArguments(
                "--headless",
                "--window-size=1400,1000",
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    options.setAcceptInsecureCerts(true);
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(chromedriver.orElseThrow())
                .build(),
            options);
  }

  public void open(String url) {
    driver.get(url);
  }

  String address() {
    return String.valueOf(driver.getCurrentUrl());
  }

  public WebElement find(String selector) {
    return driver.findElement(By.cssSelector(selector));
  }

  /** The mouse, which stays where each series of actions leaves it. */
  Actions mouse() {
    return new Actions(driver);
  }

  /** The text of the first match as it is drawn, where spaces may have collapsed. */
  String drawn(String selector) {
    return String.valueOf(driver.executeScript("return arguments[0].innerText", find(selector)));
  }

  /** Enters text in one step, as pasting does, and presses Enter. */
  void paste(String selector, String text) {
    driver.executeScript("arguments[0].value = arguments[1]", find(selector), text);
    find(selector).sendKeys(Keys.ENTER);
  }

  /** The text of each visible match, read in one step since the page redraws itself. */
  public List<String> texts(String selector) {
    Object texts =
        driver.executeScript(
            "return [...document.querySelectorAll(arguments[0])]"
                + ".filter(one => one.checkVisibility()).map(one => one.textContent)",
            selector);
    return texts instanceof List<?> list ? list.stream().map(String::valueOf).toList() : List.of();
  }

  /** Runs a script that ends by calling {@code done}, and returns what it passes. */
  String run(String script) {
    return String.valueOf(driver.executeAsyncScript("const done = arguments[0];\n" + script));
  }

  /** What Ctrl-C would copy. */
  String selection() {
    return String.valueOf(driver.executeScript("return getSelection().toString()")).strip();
  }

  /** The text of each match that does not fit its box. */
  List<String> cut(String selector) {
    Object texts =
        driver.executeScript(
            "return [...document.querySelectorAll(arguments[0])]"
                + ".filter(one => one.scrollWidth > one.clientWidth).map(one => one.textContent)",
            selector);
    return texts instanceof List<?> list ? list.stream().map(String::valueOf).toList() : List.of();
  }

  void awaitText(String selector, Predicate<String> wanted) {
    await(selector)
        .atMost(Duration.ofSeconds(90))
        .until(() -> texts(selector), texts -> texts.stream().anyMatch(wanted));
  }

  /** Script errors, and whatever the page's policy refused. */
  public List<String> complaints() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .filter(message -> !message.contains("Failed to load resource"))
        .toList();
  }

  @Override
  public void close() {
    driver.quit();
  }

  private static Optional<File> onPath(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(folder -> new File(folder, program))
        .filter(File::canExecute)
        .findFirst();
  }
}
