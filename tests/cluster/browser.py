"""Headless Chromium, for the tests of pages."""

import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from ports import HOST

PHONE_WIDTH_PX = 360
BROWSER_FLAGS = [
    "--headless",
    # Over TCP, the driver's connection to the browser has a fixed timeout, which a loaded machine exceeds.
    "--remote-debugging-pipe",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--no-proxy-server",
    f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {HOST}",
    "--window-size=1200,1000",
]


def start_browser(profile_directory):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in [*BROWSER_FLAGS, f"--user-data-dir={profile_directory}"] + ["--no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(flag)
    return webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)


def emulate_phone(browser):
    metrics = {"width": PHONE_WIDTH_PX, "height": 740, "deviceScaleFactor": 1, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)


def list_clipped_texts(browser, selector):
    """Returns the texts of the selected elements that are hidden, cut short, or beyond the edge of a phone's screen."""
    script = """
        const elements = [...document.querySelectorAll(arguments[0])].filter((element) => element.textContent);
        return elements.length && elements.filter((element) => {
          const { left, right, width } = element.getBoundingClientRect();
          const overflows = element.matches("td, th") && element.scrollWidth > element.clientWidth + 1;
          return left < 0 || right > arguments[1] || width === 0 || overflows;
        }).map((element) => element.textContent);"""
    texts = browser.execute_script(script, selector, PHONE_WIDTH_PX)
    assert texts != 0, f"no element matches {selector}"
    return texts
