"""A real browser on a cluster's console."""

import contextlib
import os
import re
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

PATIENCE_MS = 120_000


@contextlib.contextmanager
def browser_page(width=1280):
    with browser_pages(1, width) as (page,):
        yield page


@contextlib.contextmanager
def browser_pages(count, width=1280):
    """Fails if a page throws, opens a dialog, breaks its content policy, or asks for anything from another host."""
    if (program := shutil.which("chromium")) is None:
        (pytest.fail if os.environ.get("CI") else pytest.skip)("chromium is not on PATH")
    faults = []

    def note_error(line):
        if line.type == "error" and not line.text.startswith("Failed to load resource"):
            faults.append(line.text)

    def new_page(browser):
        page = browser.new_page(viewport={"width": width, "height": 900})
        page.set_default_timeout(PATIENCE_MS)
        page.on("pageerror", faults.append)
        page.on("dialog", lambda dialog: (faults.append(dialog.message), dialog.dismiss()))
        page.on("console", note_error)
        page.on("request", lambda request: "://127.0.0.1:" in request.url or faults.append(request.url))
        return page

    expect.set_options(timeout=PATIENCE_MS)
    with sync_playwright() as playwright, playwright.chromium.launch(executable_path=program) as browser:
        yield [new_page(browser) for _ in range(count)]
    assert not faults, faults


def part(page, heading):
    return page.locator("section", has=page.get_by_role("heading", name=heading, exact=True))


def cells(rows):
    expect(rows.first).to_be_visible()
    return [row.locator("td").all_inner_texts() for row in rows.all()]


def go(page, link, heading):
    page.get_by_role("link", name=re.compile(f"^(● )?{re.escape(link)}$")).first.click()
    expect(page.locator("h1")).to_have_text(heading)
    expect(page.locator("main")).to_have_attribute("aria-busy", "false")  # the last page may have had that heading too
    expect(page.locator(".loading")).to_have_count(0)


def look_up(page, kind, text):
    page.get_by_label("What to look up").select_option(kind)
    page.get_by_label("Name, keyword or id").fill(text)
    page.get_by_role("button", name="Look up").click()
    expect(page.locator("h1")).to_have_text(f"{kind.capitalize()} {text}")
