"""The masters' pages in a real browser."""

import os
import re
import time
from datetime import date, datetime, timedelta

import pyarrow as pa
import pytest
from selenium.webdriver.common.by import By

from nyala import RollingRanges
from nyala.certificates import create_authority, issue_certificate
from support.browser import get_text, get_texts, import_certificates, open_browser, set_viewport
from support.load import wait_until, wait_until_healthy
from support.pages import find_leader_master, read_document, read_metrics, wait_for_witnesses
from support.tables import SIMPLE_SCHEMA

MARKUP_NAME = "</script><img src=x onerror=alert(1)> {{document}} \"a\" & 'b' `c`"
LONG_NAME = "W" * 250
EMPTY_TABLET_BYTES = 32 << 10  # As the progress of copies counts it.


@pytest.fixture(scope="module")
def shared_browser(tmp_path_factory):
    with open_browser(tmp_path_factory.mktemp("browser")) as browser:
        yield browser


@pytest.fixture
def browser(shared_browser):
    set_viewport(shared_browser, 1200, 700)
    yield shared_browser
    shared_browser.get("about:blank")
    entries = shared_browser.get_log("browser")
    assert not [entry for entry in entries if entry["source"] != "network"]


@pytest.fixture(scope="module")
def home_url(shared_cluster, client):
    """The leader's page, in a cluster with two tables that have difficult names."""
    schema = pa.schema([("id", pa.int64()), ("day", pa.date32()), (MARKUP_NAME, pa.string())])
    for name in (MARKUP_NAME, LONG_NAME):
        client.create_table(
            name,
            schema,
            ["id", "day"],
            hash_columns=["id"],
            hash_buckets=30,
            range_columns=["day"],
            range_splits=[date(2030, 1, 1)],
        ).insert([{"id": key, "day": date(2029, 1, 1)} for key in range(1234)])
    wait_until_healthy(client)
    yield f"http://{find_leader_master(shared_cluster).http_address}/"
    client.drop_table(MARKUP_NAME)
    client.drop_table(LONG_NAME)


def follow_link(browser, text):
    browser.find_element(By.LINK_TEXT, text).click()


def search_for(browser, text):
    field = browser.find_element(By.NAME, "q")
    previous_url = browser.current_url
    field.clear()
    field.send_keys(text + "\n")
    wait_until(lambda: browser.current_url != previous_url and get_text(browser, "main"))


def wait_for_text(browser, selector, text):
    wait_until(lambda: text in get_text(browser, selector))


def test_table_tablet_and_server_pages_show_names_as_text(browser, home_url):
    browser.get(home_url)
    search_for(browser, '"A" & ')
    assert get_texts(browser, "#tables a") == [MARKUP_NAME]
    follow_link(browser, MARKUP_NAME)
    assert get_text(browser, "h1") == f"Table {MARKUP_NAME}"
    assert get_texts(browser, "#columns td:first-child") == ["id", "day", MARKUP_NAME]
    assert not get_texts(browser, "img")
    wait_for_text(browser, "#usage", "1,234")
    assert "bucket 0, below 2030-01-01" in get_text(browser, "#tablets")
    follow_link(browser, "Next")
    assert "51 to 60 of 60" in get_text(browser, ".pager")

    tablet_id = get_texts(browser, "#tablets td:first-child")[-1]
    search_for(browser, tablet_id)
    follow_link(browser, tablet_id)
    assert "bucket 29, from 2030-01-01" in get_text(browser, "#details")
    wait_for_text(browser, "#replicas", "leader")
    addresses = get_texts(browser, "#replicas a")
    assert len(addresses) == 3
    follow_link(browser, addresses[0])
    assert get_text(browser, "h1") == f"Tablet server {addresses[0]}"
    assert re.search(r"Free space\s+[\d.,]+ [MGT]iB", get_text(browser, "#details"))

    for path in ("table?id=999999", "tablet?id=18446744073709551615", "server?id=x", "tablet"):
        browser.get(home_url + path)
        assert get_text(browser, "h1") == "Not found"


@pytest.mark.parametrize("width", [320, 800])
def test_no_page_is_wider_than_the_screen(browser, home_url, width):
    def check_width():
        assert browser.execute_script("return document.documentElement.scrollWidth") <= width

    set_viewport(browser, width, 700)
    for path in ("servers", "tablets", "activity", "tables", f"?q={LONG_NAME}", ""):
        browser.get(home_url + path)
        check_width()
    follow_link(browser, LONG_NAME)
    for selector in ("#tablets a", "#replicas a"):
        check_width()
        browser.find_element(By.CSS_SELECTOR, selector).click()
    check_width()


def test_refresh_keeps_scroll_position_selection_and_input(browser, home_url, client):
    browser.get(home_url + "tables?q=WWW")
    follow_link(browser, LONG_NAME)
    browser.find_element(By.NAME, "q").send_keys("unfinished")
    browser.execute_script("""
        getSelection().selectAllChildren(document.querySelector("#columns tbody"));
        scrollTo(0, 400);
    """)
    state_script = "return [scrollY, getSelection().toString(), document.forms[0].q.value]"
    state = browser.execute_script(state_script)
    assert state[0] == 400 and "int64" in state[1] and state[2] == "unfinished"
    client.open_table(LONG_NAME).insert([{"id": -1, "day": date(2031, 1, 1)}])
    wait_for_text(browser, "#usage", "1,235")
    assert browser.execute_script(state_script) == state


def test_follower_links_to_the_leader_whose_page_warns_while_it_hangs(browser, start_cluster):
    cluster = start_cluster(tserver_count=1, master_arguments=["--suspicion-timeout=1s"])
    leader = find_leader_master(cluster)
    follower = next(each for each in cluster.list_processes("master") if each != leader)
    browser.get(f"http://{follower.http_address}/servers")
    wait_for_text(browser, "#leader-link[href]", leader.address)
    follow_link(browser, leader.address)
    assert browser.current_url == f"http://{leader.http_address}/servers"
    wait_for_text(browser, "#health.healthy", "Healthy")

    cluster.pause(leader.name)
    wait_for_text(browser, "#health.stale", "This master has not answered for")
    assert "Healthy" not in get_text(browser, "body") and browser.title == "Nyala: stale"
    age_text = get_text(browser, "#age")
    wait_until(lambda: get_text(browser, "#age") != age_text)
    cluster.resume(leader.name)
    wait_until(lambda: not get_texts(browser, "#health.stale"))


def test_blocked_repair_and_unavailable_table_are_named(browser, start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=4, repair_delay="2s")
    cluster.connect().create_table("events", SIMPLE_SCHEMA, ["id"], hash_buckets=8)
    browser.get(f"http://{find_leader_master(cluster).http_address}/")
    cluster.kill("tserver-0")
    wait_for_text(browser, "#health.warning", "is unreachable, and holds 0 replicas")
    cluster.kill("tserver-1")
    wait_for_text(browser, "#progress", "Blocked")
    assert "8 under-replicated" in get_text(browser, "#tables")
    cluster.kill("tserver-2")
    wait_for_text(browser, "#tables", "8 unavailable")
    assert "ready" not in get_text(browser, "#tables")
    follow_link(browser, "Problems")
    assert len(get_texts(browser, "#tablets td.unavailable")) == 8


def test_open_page_stays_readable_through_an_outage(browser, start_cluster):
    cluster = start_cluster(tserver_count=3)
    client = cluster.connect()
    client.create_table("events", SIMPLE_SCHEMA, ["id"], hash_buckets=8).insert([{"id": 1}])
    leader = find_leader_master(cluster)
    browser.get(f"http://{leader.http_address}/servers")
    search_for(browser, "events")
    follow_link(browser, "events")
    wait_until(lambda: re.search(r"estimated\s+1\s+In data", get_text(browser, "#usage")))

    cluster.kill("tserver-0")
    cluster.kill("tserver-1")
    wait_until(lambda: get_text(browser, "h1 + p") == "8 unavailable")
    wait_for_text(browser, "#usage", "partial")
    wait_for_text(browser, "main", "no leader answered: 8")
    age_text = get_text(browser, "#age")
    wait_until(lambda: get_text(browser, "#age") != age_text)
    findings = read_document(leader.http_address)["health"]["findings"]
    next_steps = [finding["next_step"].replace("`", "") for finding in findings]
    assert "nyala cluster recover" in next_steps[0]
    # The page shows the verdict of its last poll, which may precede `findings`.
    wait_until(lambda: get_texts(browser, "#health small")[:1] == next_steps[:1])

    table_url = browser.current_url
    cluster.kill(leader.name)
    wait_until(lambda: len(get_texts(browser, "#health.stale a[href]")) == 2)
    address = get_texts(browser, "#health.stale a")[0]
    follow_link(browser, address)
    http_address = cluster.find_process(address).http_address
    assert browser.current_url == table_url.replace(leader.http_address, http_address)
    for name in ("tserver-0", "tserver-1", leader.name):
        cluster.restart(name)
    wait_for_text(browser, "#health.healthy", "Healthy")
    wait_until(lambda: re.search(r"estimated\s+1\s+In data", get_text(browser, "#usage")))
    assert not get_texts(browser, "#health small")


def test_follower_shows_the_verdict(browser, start_cluster):
    cluster = start_cluster(tserver_count=3)
    cluster.connect().create_table("events", SIMPLE_SCHEMA, ["id"], hash_buckets=8)
    leader = find_leader_master(cluster)
    follower = next(each for each in cluster.list_processes("master") if each != leader)
    browser.get(f"http://{follower.http_address}/")
    cluster.kill("tserver-0")
    wait_for_text(browser, "#health.degraded", "8 tablets are under-replicated")
    cluster.kill("tserver-1")
    cluster.kill("tserver-2")
    wait_for_text(browser, "#health.unavailable", "8 tablets are unavailable")


def test_rebalancing_shows_all_remaining_moves_and_no_outage(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=3)
    client = cluster.connect()
    client.create_table("events", SIMPLE_SCHEMA, ["id"], hash_buckets=1000)
    wait_until_healthy(client)
    address = find_leader_master(cluster).http_address
    cluster.add_tservers(1)
    verdicts_by_state, progress_samples = {}, []

    def record_sample():
        document = read_document(address)
        moved_count = min(server["replica_count"] for server in document["servers"]["items"])
        if 0 < moved_count < 650:
            verdicts_by_state[document["health"]["state"]] = document["health"]
            progress_samples.append(document["progress"] or {})
        return 650 <= moved_count < 1000

    wait_until(record_sample)
    assert list(verdicts_by_state) == ["rebalancing"], str(verdicts_by_state)
    max_remaining_bytes = max(max(each.get("samples", [0])) for each in progress_samples)
    assert max_remaining_bytes > 300 * EMPTY_TABLET_BYTES
    assert all(each.get("remaining_bytes") != 0 for each in progress_samples)
    wait_until(lambda: read_document(address)["progress"]["state"] == "Finished")
    wait_until(lambda: read_document(address)["health"]["state"] == "healthy")


def test_get_counts_once_and_only_for_its_tablet(shared_cluster, client, table_name):
    table = client.create_table(table_name, SIMPLE_SCHEMA, ["id"], hash_buckets=2)
    initial_count = client.get_metrics()["tserver_requests_total"]
    for _ in range(500):
        table.get({"id": 1})
    sent_count = client.get_metrics()["tserver_requests_total"] - initial_count  # With hedges.
    address = find_leader_master(shared_cluster).http_address
    document = read_document(address, "/table", id=table.description.table_id)
    rates = [
        read_document(address, "/tablet", id=tablet["id"])["activity"]["gets_per_second"]
        for tablet in document["tablets"]["items"]
    ]
    assert min(rates) == 0 < max(rates)
    request_count = sum(
        value
        for process in shared_cluster.list_processes("tserver")
        for name, value in read_metrics(process.http_address).items()
        if name.startswith("table_requests_total") and f'"{table_name}",method="get"' in name
    )
    assert 500 <= request_count <= sent_count


def test_table_page_shows_atomic_key_columns(browser, home_url, client, table_name):
    schema = pa.schema({"shipment": pa.int64(), "leg": pa.int64()})
    table = client.create_table(table_name, schema, schema.names, atomic_key_columns=["shipment"])
    table.split_tablet({"shipment": 7, "leg": 3})
    browser.get(f"{home_url}tables?q={table_name}")
    follow_link(browser, table_name)
    text = " ".join(get_text(browser, "body").split())
    assert "Atomic key columns shipment" in text and "keys from (shipment=7)" in text


def test_table_page_shows_the_whole_definition(browser, home_url, client, table_name):
    client.create_table(
        table_name,
        pa.schema({"id": pa.int64(), "day": pa.date32(), "revision": pa.int64()}),
        ["id", "day"],
        version_column="revision",
        hash_columns=["id"],
        hash_buckets=2,
        range_columns=["day"],
        ranges=[(date(2999, 1, 1), date(2999, 1, 2), 5), (date(2999, 1, 2), date(2999, 1, 3))],
        rolling_ranges=RollingRanges(timedelta(days=1), timedelta(days=30), 2),
    )
    browser.get(f"{home_url}tables?q={table_name}")
    follow_link(browser, table_name)
    details = " ".join(get_text(browser, "#details").split())
    assert "Version column revision" in details and "every 1 d, 2 ahead, kept for 30 d" in details
    assert "2999-01-01\t2999-01-02\t1\t5" in get_text(browser, "#ranges")


def test_table_page_shows_gaps_and_exact_intervals(browser, home_url, client, table_name):
    bounds = [datetime(2999, 1, day) for day in (1, 2, 3, 4)]
    client.create_table(
        table_name,
        pa.schema({"time": pa.timestamp("us")}),
        ["time"],
        range_columns=["time"],
        ranges=[bounds[:2], bounds[2:]],
        rolling_ranges=RollingRanges(timedelta(minutes=100)),
    )
    browser.get(f"{home_url}tables?q={table_name}")
    follow_link(browser, table_name)
    assert "every 100 min" in " ".join(get_text(browser, "#details").split())
    assert {"01", "02", "03", "04"} == set(
        re.findall(r"2999-01-(..)", get_text(browser, "#ranges"))
    )


def test_server_that_a_restarted_master_has_not_heard_has_its_tablets(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=5, repair_delay="1h")
    client = cluster.connect()
    client.create_table("events", SIMPLE_SCHEMA, ["id"], hash_buckets=8)
    wait_until_healthy(client)
    wait_for_witnesses(cluster)
    master = cluster.find_process("master-0").http_address
    servers = read_document(master, "/servers")["servers"]["items"]
    address = cluster.find_process("tserver-0").address
    server = next(each for each in servers if each["address"] == address)
    assert read_document(master, "/servers", q=server["id"])["servers"]["total_count"] == 1

    cluster.kill("tserver-0")
    cluster.restart("master-0")
    client.list_tables()
    page = read_document(master, "/server", id=server["id"])
    assert page["tablets"]["total_count"] == page["replica_count"] > 0


def test_time_left_follows_the_bytes_of_unfinished_copies(start_cluster):
    """The copy rate sets the duration, and all copies end together."""
    cluster = start_cluster(master_count=1, tserver_count=3, repair_delay="2s", copy_rate="1MiB")
    schema = pa.schema([("id", pa.int64()), ("payload", pa.binary())])
    table = cluster.connect().create_table("blobs", schema, ["id"], hash_buckets=4)
    table.insert([{"id": key, "payload": os.urandom(4000)} for key in range(4000)])
    address = find_leader_master(cluster).http_address
    cluster.kill("tserver-0")
    cluster.add_tservers(1)

    def get_progress():
        return read_document(address)["progress"] or {}

    seconds_left = wait_until(lambda: get_progress().get("seconds_left"))
    start_time = time.monotonic()
    wait_until(lambda: get_progress()["state"] == "Finished")
    assert 1 / 5 < seconds_left / (time.monotonic() - start_time) < 5


def test_pages_refresh_under_tls_and_warn_of_expiry(start_cluster, tmp_path):
    create_authority(tmp_path / "authority")
    issue_certificate(tmp_path / "node", tmp_path / "authority", "node", valid_days=10)
    issue_certificate(tmp_path / "reader", tmp_path / "authority", "reader")
    cluster = start_cluster(master_count=1, tserver_count=3, certs_dir=str(tmp_path / "node"))
    import_certificates(tmp_path, tmp_path / "reader")
    with open_browser(tmp_path) as browser:
        browser.get(f"https://{find_leader_master(cluster).http_address}/")
        wait_for_text(browser, "#health.warning", "nyala cert issue --replace")
        cluster.connect().create_table("events", SIMPLE_SCHEMA, ["id"])
        wait_for_text(browser, "#tables", "events")


def test_many_servers_are_paged_and_searched(browser, start_cluster):
    server_count = 300 if len(os.sched_getaffinity(0)) >= 8 else 60
    arguments = ["--heartbeat-interval=1s"]
    cluster = start_cluster(
        master_count=1,
        tserver_count=server_count,
        location_count=3,
        memory_limit="64MiB",
        master_arguments=arguments,
        tserver_arguments=arguments,
    )
    cluster.kill("tserver-7")
    browser.get(f"http://{find_leader_master(cluster).http_address}/")
    wait_for_text(browser, "#servers tbody tr:first-child", "unreachable")
    wait_for_text(browser, ".figures", f"{server_count - 1} of {server_count}")
    assert get_texts(browser, "#servers a")[0] == cluster.find_process("tserver-7").address
    follow_link(browser, f"All {server_count} servers")
    addresses = get_texts(browser, "#servers a")
    while get_texts(browser, "a[rel=next]"):
        follow_link(browser, "Next")
        addresses += get_texts(browser, "#servers a")
    assert sorted(addresses) == sorted(each.address for each in cluster.list_processes("tserver"))
    search_for(browser, "Location-2")
    follow_link(browser, f"All {server_count // 3} servers")
    assert f"of {server_count // 3}" in get_text(browser, ".pager")
