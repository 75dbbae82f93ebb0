"""The console in a real, headless Chromium."""

import os
import shutil

import pytest
from support import eventually

webdriver = pytest.importorskip("selenium.webdriver")

_FLAGS = """--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
    --disable-component-update --disable-sync --disable-dev-shm-usage --window-size=1280,1000"""


class Browser:
    def __init__(self):
        program = shutil.which("chromedriver") or pytest.skip("needs Chromium and chromedriver")
        options = webdriver.ChromeOptions()
        options.accept_insecure_certs = True
        options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
        # Chromium's sandbox refuses to run as root.
        for flag in _FLAGS.split() + (["--no-sandbox"] if os.geteuid() == 0 else []):
            options.add_argument(flag)
        self.driver = webdriver.Chrome(
            options=options, service=webdriver.chrome.service.Service(program)
        )

    def sign_in(self, cluster):
        """Returns the link that it used."""
        link = cluster.console()
        self.driver.get(link)
        self.sees("#health", " up")
        return link

    def go(self, page):
        self.driver.execute_script("location.hash = arguments[0]", page)

    def texts(self, selector):
        script = """
          const roots = [document, document.querySelector(".code")?.shadowRoot].filter(Boolean);
          return roots.flatMap(root => [...root.querySelectorAll(arguments[0])].map(e => e.textContent))
        """
        return self.driver.execute_script(script, selector)

    def sees(self, selector, text=""):
        eventually(lambda: any(text in each for each in self.texts(selector)))

    def click(self, text):
        where = f"//*[self::a or self::button][starts-with(., '{text}')][not(@hidden)]"
        eventually(lambda: self.driver.find_elements("xpath", where))[0].click()

    def find(self, selector):
        self.sees(selector)
        return self.driver.find_element("css selector", selector)

    def type(self, selector, text):
        field = self.find(selector)
        field.clear()
        field.send_keys(text)

    def write(self, program):
        """Types over whatever is in the editor."""
        self.sees(".cm-content")
        self.find(".code").click()
        keys = webdriver.ActionChains(self.driver)
        control = webdriver.common.keys.Keys.CONTROL
        keys.key_down(control).send_keys("a").key_up(control).send_keys(program).perform()

    def resize(self, width):
        metrics = {"width": width, "height": 900, "deviceScaleFactor": 1, "mobile": False}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)

    def download_to(self, folder):
        behaviour = {"behavior": "allow", "downloadPath": str(folder)}
        self.driver.execute_cdp_cmd("Browser.setDownloadBehavior", behaviour)

    def clipped(self):
        """The cells that stick out of their card or the window, and the page if it scrolls."""
        script = """
          const page = document.documentElement;
          const out = [...document.querySelectorAll("td")].filter(cell =>
            cell.getBoundingClientRect().right > cell.closest(".card").getBoundingClientRect().right
              || cell.scrollWidth > cell.clientWidth + 1);
          return [...out.map(cell => cell.textContent), ...(page.scrollWidth > page.clientWidth ? ["page"] : [])];
        """
        return self.driver.execute_script(script)

    def complaints(self):
        """Uncaught errors and breaches of the security policy. Refused requests are ordinary."""
        log = self.driver.get_log("browser")
        return [each for each in log if each["level"] == "SEVERE" and each["source"] != "network"]
