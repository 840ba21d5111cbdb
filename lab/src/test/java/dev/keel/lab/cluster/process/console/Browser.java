package dev.keel.lab.cluster.process.console;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.cluster.process.fixture.Sandbox;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import dev.keel.lab.cluster.process.fixture.Unchecked;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.openqa.selenium.By;
import org.openqa.selenium.ImmutableCapabilities;
import org.openqa.selenium.NoSuchElementException;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.remote.RemoteWebDriver;

/** Headless Chromium, whose processes belong to a sandbox. */
public final class Browser implements AutoCloseable {
  private static final Path SCREENSHOTS =
      Path.of(System.getProperty("keel.home"), "lab", "target", "screenshots");
  private static final Pattern DRIVER_PORT = Pattern.compile("started successfully on port (\\d+)");

  private final RemoteWebDriver driver;

  public Browser(Sandbox sandbox) {
    TestProcess chromedriver =
        sandbox
            .start(Map.of(), List.of("chromedriver", "--port=0"))
            .awaitOutput("started successfully");
    String port =
        DRIVER_PORT.matcher(chromedriver.printed()).results().findFirst().orElseThrow().group(1);
    List<String> flags =
        new ArrayList<>(
            List.of(
                "--headless",
                "--window-size=1440,1040",
                "--user-data-dir=" + sandbox.directory().resolve("chromium"),
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--no-first-run",
                "--no-proxy-server",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync"));
    if (System.getProperty("user.name").equals("root")) {
      flags.add("--no-sandbox");
    }
    var capabilities =
        new ImmutableCapabilities(
            "goog:chromeOptions",
            Map.of("args", flags),
            "goog:loggingPrefs",
            Map.of("browser", "WARNING"));
    this.driver =
        new RemoteWebDriver(
            Unchecked.get(URI.create("http://127.0.0.1:" + port)::toURL), capabilities, false);
  }

  /** Loads the page anew, even if only the fragment differs. */
  public void open(String url) {
    driver.get("about:blank");
    driver.get(url);
  }

  /** The text of each element that a CSS selector matches. */
  public List<String> texts(String selector) {
    List<?> texts =
        (List<?>)
            requireNonNull(
                run(
                    "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)",
                    selector));
    return texts.stream().map(String::valueOf).toList();
  }

  /** Waits until the {@link #texts} pass a test, and gives them. */
  public List<String> await(String selector, Predicate<List<String>> test) {
    AtomicReference<List<String>> last = new AtomicReference<>(List.of());
    boolean passed =
        Deadline.after(TestProcess.PATIENCE)
            .await(
                () -> {
                  last.set(texts(selector));
                  return test.test(last.get());
                });
    assertThat(passed).as("%s, on a page that says %s", selector, texts("body")).isTrue();
    return requireNonNull(last.get());
  }

  public void awaitText(String selector, String part) {
    await(selector, texts -> texts.stream().anyMatch(text -> text.contains(part)));
  }

  /** Clicks the first link, button or record that begins with this text, once there is one. */
  public void click(String text) {
    By target =
        By.xpath("(//a|//button|//summary/span)[starts-with(normalize-space(), '" + text + "')]");
    assertThat(Deadline.after(TestProcess.PATIENCE).await(() -> tryClick(target)))
        .as(text)
        .isTrue();
  }

  public void type(String text) {
    await("input", inputs -> inputs.size() == 1);
    driver.findElement(By.tagName("input")).sendKeys(text);
  }

  public @Nullable Object run(String script, Object... arguments) {
    return driver.executeScript(script, arguments);
  }

  /** Uncaught exceptions, failed requests and policy violations since the last call. */
  List<String> takeErrors() {
    return driver.manage().logs().get("browser").getAll().stream()
        .map(LogEntry::getMessage)
        .toList();
  }

  /** For people to look at. No test compares it. */
  public void saveScreenshot(String name) {
    byte[] png = driver.getScreenshotAs(OutputType.BYTES);
    Unchecked.get(
        () -> Files.write(Files.createDirectories(SCREENSHOTS).resolve(name + ".png"), png));
  }

  @Override
  public void close() {
    driver.quit();
  }

  private boolean tryClick(By target) {
    try {
      driver.findElement(target).click();
      return true;
    } catch (NoSuchElementException | StaleElementReferenceException notDrawnYet) {
      return false;
    }
  }
}
