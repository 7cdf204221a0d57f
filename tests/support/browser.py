"""Drives a headless Chromium that reaches only loopback addresses."""

import contextlib
import os
import shutil
import subprocess

from selenium import webdriver

ARGUMENTS = [
    *("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--no-proxy-server"),
    *("--disable-background-networking", "--disable-component-update", "--disable-sync"),
    *("--disable-dev-shm-usage", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
]


@contextlib.contextmanager
def open_browser(home_directory):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for argument in [*ARGUMENTS, f"--user-data-dir={home_directory / 'profile'}"]:
        options.add_argument(argument)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    # Stands for the dialog in which a user picks the client certificate.
    selection = {"https://127.0.0.1:*,*": {"setting": {"filters": [{}]}}}
    options.add_experimental_option(
        "prefs", {"profile.content_settings.exceptions.auto_select_certificate": selection}
    )
    driver_path = shutil.which("chromedriver")
    assert driver_path, "install chromium-driver"
    service = webdriver.ChromeService(driver_path, env=os.environ | {"HOME": str(home_directory)})
    with webdriver.Chrome(options, service) as browser:
        yield browser


def import_certificates(home_directory, certs_directory):
    """Follows docs/monitoring.md."""
    script = """
        mkdir -p "$HOME/.pki/nssdb" && cd "$HOME/.pki/nssdb"
        certutil -d sql:. -N --empty-password
        certutil -d sql:. -A -n nyala -t C,, -i "$1/ca.crt"
        openssl pkcs12 -export -in "$1/tls.crt" -inkey "$1/tls.key" -out reader.p12 -passout pass:x
        pk12util -d sql:. -i reader.p12 -W x
    """
    environment = os.environ | {"HOME": str(home_directory)}
    subprocess.run(["sh", "-ec", script, "sh", certs_directory], env=environment, check=True)


def set_viewport(browser, width, height):
    metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)


def get_texts(browser, selector):
    script = "return [...document.querySelectorAll(arguments[0])].map((each) => each.innerText)"
    return browser.execute_script(script, selector)


def get_text(browser, selector):
    return "\n".join(get_texts(browser, selector))
