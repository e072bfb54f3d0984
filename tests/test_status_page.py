"""The status page, in a headless browser."""

import os
import shutil

import pytest
from cluster_fixture import wait_until
from http_client import Api
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from sorted_keys import job_of, submit, urls

FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--disable-dev-shm-usage",
    "--window-size=1280,1400",
]


@pytest.fixture
def browser(tmp_path):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium") or "chromium"
    # Chromium refuses to start as root with its sandbox on.
    for flag in [*FLAGS, f"--user-data-dir={tmp_path / 'profile'}"] + ["--no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(flag)
    service = Service(shutil.which("chromedriver") or "chromedriver")
    with webdriver.Chrome(service=service, options=options) as driver:
        yield driver


def log_in(browser, token):
    browser.find_element(By.ID, "token").send_keys(token + "\n")


def text_of(browser, section):
    return browser.find_element(By.ID, section).text


def wait_for_text(browser, section, text):
    wait_until(lambda: text in text_of(browser, section), f"{text!r} in #{section}")


def count(browser, selector):
    return len(browser.find_elements(By.CSS_SELECTOR, selector))


def test_the_page_shows_a_real_cluster(browser, cluster):
    report = submit(cluster, "urls", "--mirror", "before-commit", keys=urls(20_000))
    markup = "<img src=x onerror=alert(1)><b>"
    failed = job_of(cluster.run("submit", "broken", "--shared", cluster.inputs / markup, check=False))
    api = Api(cluster)
    browser.get(f"http://{api.address}/")
    log_in(browser, "wrong")
    wait_for_text(browser, "trouble", "not this cluster's token")
    assert "urls" not in browser.page_source

    log_in(browser, api.token)
    wait_for_text(browser, "headline", "4 of 4 nodes up")
    assert report["job"] in text_of(browser, "bytes") and "20,000 keys" in text_of(browser, "bytes")
    assert count(browser, ".bar .sort") == 1 and count(browser, ".columns > div") == 4
    assert count(browser, ".timeline > div") == 4 and count(browser, ".timeline .ranges") > 0
    assert "It was queued for" in text_of(browser, "times")
    wait_for_text(browser, "usage", "Until 90% of the nodes were done")
    assert count(browser, "#usage .chart") == 2 and "Ranges done" in text_of(browser, "usage")
    assert "urls table mirrored 20,000" in text_of(browser, "tables")
    assert "as version 1." in text_of(browser, "bytes") and "Built on" not in text_of(browser, "bytes")
    assert browser.find_element(By.CSS_SELECTOR, "#tables td:nth-child(7)").text == "1"
    assert markup in text_of(browser, "jobs") and count(browser, "img, b") == 0
    browser.find_element(By.LINK_TEXT, failed).click()
    wait_for_text(browser, "bytes", f"{failed}, failed")

    cluster.run("merge", "urls", stdin=b"new\n")
    browser.execute_script("location.hash = ''")
    wait_for_text(browser, "bytes", "as version 2. Built on version 1: 1 key added and 0 removed. That took")

    victim = next(node for node in ["n3", "n2"] if node != cluster.leader())
    cluster.kill(victim)
    wait_for_text(browser, "alerts", f"Down: {victim}")
    cluster.kill("n0")
    wait_for_text(browser, "trouble", "Out of date")
    browser.find_element(By.ID, "log-out").click()
    assert browser.execute_script("return sessionStorage.length") == 0 and text_of(browser, "jobs") == ""


def as_thousand_nodes(api, job):
    """The real answers of a small cluster, stretched to 1,000 nodes of which some are in trouble."""
    answers = {path: api.get(f"/{path}") for path in ["v1/cluster", "v1/tables", f"v1/jobs/{job}/report"]}
    cluster, tables, report = answers.values()
    names = [{"name": f"n{at}", "machine": f"m{at}", "up": at % 400 != 399} for at in range(1000)]
    cluster["nodes"] = [cluster["nodes"][at % 4] | name for at, name in enumerate(names)]
    report["per_node"] = [report["per_node"][at % 4] | name for at, name in enumerate(names)]
    tables["tables"][0]["at_risk"] = 3
    report |= {"base_version": 6, "changed": {"added": 2000, "removed": 1000}, "files_reused": 40}
    report |= {"input_bytes": 1 << 30, "total_bytes": 1 << 25}
    report |= {"stragglers": ["n8"], "longest_wait": {"cause": "the sort on n8", "seconds": 75}}
    ended = api.get(f"/v1/jobs/{job}")
    running = {"job": "1" * 12, "state": "running", "phase": "exchanging", "done": 2, "total": 5}
    running |= {"waiting_for": "keys from n777", "limited_by": "cores"}
    cluster["nodes"][5]["tasks"] = 19
    return answers | {"v1/jobs": {"jobs": [ended, ended | running | {"stragglers": ["n777"]}]}}


def test_trouble_stands_out_among_a_thousand_nodes(browser, shared_cluster):
    api = Api(shared_cluster)
    answers = as_thousand_nodes(api, submit(shared_cluster, "page", keys=urls(20_000))["job"])
    browser.get(f"http://{api.address}/")
    browser.execute_script(
        "const answers = arguments[0]; fetch = async (p) => Response.json(answers[p])", answers
    )
    log_in(browser, api.token)
    wait_for_text(browser, "headline", "998 of 1,000 nodes up")
    for words in ["Down: n399, n799", "Stragglers: n777", "one more lost machine"]:
        assert words in text_of(browser, "alerts")
    for words in ["Built on version 6: 2,000 keys added and 1,000 removed. 40 files needed", "96.8% less"]:
        assert words in text_of(browser, "bytes")
    assert "exchanging 40%, waiting for keys from n777, limited by cores" in text_of(browser, "jobs")
    assert "of 1 min 15 s: the sort on n8. Stragglers: n8." in text_of(browser, "times")
    assert count(browser, "#node-map .busy[data-name=n5]") == 1
    assert count(browser, "#node-map i") == count(browser, ".columns > div") == 1000
    assert [row.split()[0] for row in text_of(browser, "nodes").splitlines()[1:4]] == ["n399", "n799", "n777"]
    assert browser.execute_script("return document.body.scrollWidth <= innerWidth")
    browser.find_element(By.CSS_SELECTOR, "#node-map [data-name=n512]").click()
    assert text_of(browser, "nodes").splitlines()[1].startswith("n512 m512")
