"""A headless Chromium."""

import os
import shutil


def open_browser():
    from selenium import webdriver

    options = webdriver.ChromeOptions()
    options.binary_location, options.accept_insecure_certs = shutil.which("chromium"), True
    for argument in ["--headless", "--disable-background-networking", "--disable-component-update"]:
        options.add_argument(argument)
    options.add_argument("--window-size=1280,1000")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    return webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver")))


def read_sections(browser):
    """Return the visible text of each section, by id. One script reads them, because the page reloads itself."""
    texts = browser.execute_script("return [...document.querySelectorAll('section')].map(s => [s.id, s.innerText])")
    return {name: "\n".join(" ".join(line.split()) for line in text.splitlines()) for name, text in texts}
