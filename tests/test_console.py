"""The web console, in a real browser against a real cluster. Any error in a page fails its test."""

import csv
import json
import os
import re
import signal

import pytest
from playwright.sync_api import expect

import oracle
from harness import Cluster, baton, load_cases
from harness.browser import address, answers_held_back, card, cells, growing_rules, show_queue
from harness.command import ROOT
from harness.experiments import CASE, answers, check_output
from harness.feed import FedRun
from harness.postgres import Postgres
from harness.secured import SecuredCluster

pytest_plugins = ["harness.browser"]

MARKUP = '<img src=x onerror="document.title=1">'
BIG = 2**53 + 1

# Rule 1 is dropped, rule 2 is rewritten, rule 3 stays, and rule 4 is added. Every text that can holds markup.
HOSTILE = f"""
name: hostile
loop: {{iterations: 2}}
state:
  rules:
    start: >
      SELECT * FROM (VALUES (1, 'n > 0', 1), (2, 'n > 1', 2), (3, 'note <> ''{MARKUP}''', 4))
      AS r(rule_id, predicate, weight)
    next: SELECT * FROM (VALUES (2, 'n > 0', 3), (3, 'note <> ''{MARKUP}''', 4), (4, 'true', 8)) r(a, b, c)
  knobs:
    start: SELECT * FROM (VALUES ('{MARKUP}', 1), ('plain', 2)) k(note, setting)
    next: SELECT note, setting + 1 FROM knobs
steps:
  rows: SELECT * FROM (VALUES ({BIG - 1}, 0, 'plain'), ({BIG}, 1, '{MARKUP}')) r(claim_id, n, note)
  judged: SELECT claim_id, note, rules_hit(rules) AS "<b>hit" FROM rows
sinks:
  queue: {{from: judged, order_by: [claim_id]}}
"""

# One worker has to number all the rows, and the others wait for it.
SKEWED = """
name: skewed
inputs: {claims: claims/}
loop: {iterations: 1000000, in_flight: 3}
state:
  knob: {start: SELECT 0 AS k, next: SELECT k + n FROM knob CROSS JOIN total}
steps:
  keyed: SELECT claim_id, notes, amount_cents + k AS amount, least(claim_id + k, 0) AS hot FROM claims CROSS JOIN knob
  numbered: SELECT claim_id, row_number() OVER (PARTITION BY hot ORDER BY amount, notes) AS place
    FROM keyed WHERE hot = 0
  total: SELECT count(*) AS n FROM numbered WHERE place % 1000 = claim_id % 1000
"""


def test_from_the_list_of_runs_to_why_a_claim_was_flagged(page, cluster, claims, tmp_path):
    run = cluster.submit(ROOT / "examples/calibrate.yaml", claims)
    cluster.command("results", run, "--out", tmp_path, "--follow")
    output = {name: table.to_pylist() for name, table in oracle.read_output(tmp_path).items()}
    page.goto(address(cluster))
    expect(card(page, "Workers").locator(".pill.up")).to_have_count(3)
    page.get_by_role("link", name=run).click()
    expect(page.locator(".stage").first).to_contain_text("did v100")
    expect(card(page, "Where the time goes").locator("tr", has_text="scored")).to_contain_text("10,000,000")
    page.locator(".stage").last.click()
    expect(page.locator("td.tree").last).to_contain_text("the sink review_queue")

    page.get_by_role("link", name="State").click()
    regions = {row["region"] for row in output["state/thresholds"]}
    expect(card(page, "thresholds")).to_contain_text("versions 1 to 100")
    expect(card(page, "thresholds").locator("path.line")).to_have_count(len(regions))
    card(page, "thresholds").locator("svg.plot").hover()
    region, version, cutoff = map(int, re.findall(r"\d+", page.locator(".readout").text_content()))
    assert {"_version": version, "region": region, "cutoff": cutoff} in output["state/thresholds"]

    page.get_by_role("link", name="Review queue").click()
    page.get_by_label("Version", exact=True).fill("40")
    page.keyboard.press("Enter")
    page.wait_for_url("**version=40*")
    queue = [row for row in output["sinks/review_queue"] if row["_version"] == 40]
    expect(page.locator("tr.clickable").first).to_contain_text(f"{queue[0]['score']}{queue[0]['cutoff']}")
    page.get_by_role("button", name="Next").click()
    expect(card(page, "review_queue")).to_contain_text(f"26–50 of {len(queue):,}")
    assert cells(page.locator("tr.clickable")) == [list(map(str, row.values()))[1:] for row in queue[25:50]]

    page.locator("tr.clickable").nth(3).click()
    row, why = queue[28], page.locator("aside")
    versions = [other for other in output["sinks/review_queue"] if other["claim_id"] == row["claim_id"]]
    expect(why).to_contain_text(f"In {len(versions)} of 100 saved versions:")
    expect(why).to_contain_text(f"for the row's regionregion{row['region']}cutoff{row['cutoff']}")
    assert [int(rule[0]) for rule in cells(why.locator("tr.hit"))] == row["reasons"]


def test_rule_sets_are_compared_and_data_is_only_ever_text(page, cluster, tmp_path):
    (tmp_path / "hostile.yaml").write_text(HOSTILE)
    submit = ["submit", tmp_path / "hostile.yaml", "--data", tmp_path, "--cluster", cluster.file]
    run = baton(*submit, env=os.environ | {"BATON_OWNER": MARKUP}).stdout.strip()
    cluster.wait_for_phase(run, "finished")

    def visit(place, *texts):
        page.goto(address(cluster, place))
        for text in texts:
            expect(page.locator("#view")).to_contain_text(text)
        assert page.locator("main img").count() == 0

    visit("", MARKUP)
    visit(f"runs/{run}/graph")
    page.locator(".stage", has_text="judged").first.click()
    expect(page.locator("#view")).to_contain_text("<b>hit")
    visit(f"runs/{run}/state", "a line for each note", MARKUP)
    visit(f"runs/{run}/rules", "1 added · 1 removed · 1 changed · 1 unchanged", MARKUP)
    assert page.locator("tr.changed del").all_inner_texts() == ["1", "2"]
    assert page.locator("tr.changed ins").all_inner_texts() == ["0", "3"]
    visit(f"runs/{run}/queue?why=<i>=1", "the sink has no column `<i>`", MARKUP)

    # As a JavaScript number, this id would be that of the row above.
    page.locator("tr.clickable", has_text=MARKUP).click()
    expect(page.locator("aside")).to_contain_text(f"Why claim_id {BIG}?")
    expect(page.locator("aside")).to_contain_text("2 of 3 rules hit the row")
    with pytest.raises(Exception, match="TrustedHTML"):
        page.evaluate("document.body.innerHTML = 'markup'")


def test_a_long_decimal_keeps_its_digits_and_opens_its_own_claim(page, cluster, tmp_path):
    amount = "0.12345678901234567891"
    columns = f"CAST(id AS DECIMAL(38, 10)) AS claim_id, holder, CAST('{amount}' AS DECIMAL(38, 20)) AS amount"
    rows = f"(VALUES ({BIG - 1}, 'honest'), ({BIG}, 'suspect')) t(id, holder)"
    show_queue(page, cluster, tmp_path, f"SELECT {columns} FROM {rows}")
    page.locator("tr.clickable", has_text="suspect").click()
    expect(page.locator("aside")).to_contain_text("The row in version 1")
    assert "suspect" in page.locator("aside").inner_text()
    want = [[f"{BIG - 1}.0000000000", "honest", amount], [f"{BIG}.0000000000", "suspect", amount]]
    assert cells(page.locator("tr.clickable")) == want


def test_why_says_when_it_leaves_rows_out(page, cluster, tmp_path):
    show_queue(page, cluster, tmp_path, "SELECT 7 AS claim_id, value FROM range(1001)")
    page.locator("tr.clickable").first.click()
    expect(page.locator("aside h3")).to_contain_text("the first 1000 of 1001")


def test_paging_skips_no_row_where_a_worker_cuts_pages_short(page, cluster, tmp_path):
    # As a worker does when the rows are very wide.
    page.route("**/sinks/s?*", lambda route: route.continue_(url=route.request.url.replace("limit=25", "limit=11")))
    show_queue(page, cluster, tmp_path, "SELECT value AS claim_id FROM range(40)")
    first_cells = page.locator("tr.clickable td:first-child")
    for button, rows in [("Next", (0, 11)), ("Next", (11, 22)), ("Next", (22, 33)), ("Previous", (33, 40))]:
        expect(first_cells).to_have_text([str(row) for row in range(*rows)])
        page.get_by_role("button", name=button, exact=True).click()
    expect(first_cells.filter(has_text="32")).to_have_count(1)


def test_a_view_follows_the_delivery_of_a_run_that_has_ended(page, tmp_path):
    sinks = {"s": {"from": "s", "postgres": {"connection": "claims"}}}
    workflow = {"loop": {"iterations": 1}, "steps": {"s": "SELECT 7 AS id"}, "sinks": sinks}
    (file := tmp_path / "sent.yaml").write_text(json.dumps(workflow))
    with Postgres() as database, Cluster(tmp_path / "cluster", 2, BATON_POSTGRES_CLAIMS=database.url) as cluster:
        database.kill()
        cluster.wait_for_phase(run := cluster.submit(file, tmp_path), "finished")
        page.goto(address(cluster, f"runs/{run}"))
        expect(page.locator("body")).to_contain_text("s is not being delivered")
        database.start()
        expect(page.locator("body")).to_contain_text("through version 1")
        expect(page.locator("body")).not_to_contain_text("s is not being delivered")


def test_a_view_follows_a_run_and_shows_only_what_is_saved(page, cluster, tmp_path):
    run = FedRun(cluster, tmp_path)
    run.advance(3)
    page.goto(address(cluster, f"runs/{run.id}/queue?version=5"))
    expect(page.locator("#view .bad")).to_contain_text("has not saved version 5")
    expect(page.locator("tr.clickable")).to_have_count(0)
    assert page.request.get(address(cluster).replace("#/", f"v1/runs/{run.id}/sinks/so_far?version=4")).status == 404
    page.get_by_role("link", name="State").click()
    expect(card(page, "knob")).to_contain_text("versions 1 to 3")
    expect(page.locator(".notice")).to_contain_text("waiting for _SUCCESS")
    run.feed(run.last)
    expect(card(page, "knob")).to_contain_text(f"versions 1 to {run.last}")
    expect(page.locator("h1 .pill")).to_have_text("finished")
    cluster.command("delete", run.id)
    page.get_by_role("link", name="Graph").click()
    expect(page.locator("#view")).to_contain_text(f"there is no run {run.id}")


def test_the_graph_shows_versions_markers_back_pressure_and_the_slow_channel(page, claims, tmp_path):
    (tmp_path / "skewed.yaml").write_text(SKEWED)
    settings = {"BATON_STRATEGY": "shuffle", "BATON_CREDIT_BYTES": "50000", "BATON_PACE_MS": "100000000"}
    with Cluster(tmp_path / "cluster", 3, **settings) as cluster:
        run = cluster.submit(tmp_path / "skewed.yaml", claims)
        page.goto(address(cluster, f"runs/{run}/graph"))
        expect(page.locator(".stage .chip").first).to_have_text(re.compile(r"v\d+"))
        expect(page.locator(".marker title").first).to_have_text(re.compile(r"Close\(\d+\) from \d worker"))
        expect(page.locator(".finding.slow")).to_contain_text("Slow channel: from worker-")
        expect(page.locator(".finding.pressed")).to_contain_text("Back-pressure: stage")
        expect(page.locator(".graph .link.pressed, .graph .link.slow").first).to_be_attached()
        cluster.command("pause", run)
        expect(page.locator(".finding, .marker, .stage .chip")).to_have_count(0)


def test_a_token_is_asked_for_and_an_outage_is_waited_out(page, tmp_path):
    with SecuredCluster(tmp_path, 2) as cluster:
        page.goto(address(cluster, scheme="https"))
        page.get_by_label("Token").fill("not-a-token")
        page.get_by_role("button", name="Sign in").click()
        expect(page.locator("#sign-in-cause")).not_to_be_empty()
        page.get_by_label("Token").fill(cluster.token("maria"))
        page.get_by_role("button", name="Sign in").click()
        expect(card(page, "Workers")).to_contain_text("2 up of 2")

        baton("down", "--dir", cluster.folder)
        expect(page.locator("#outage")).to_contain_text("Trying again")
        cluster.up()
        expect(page.locator("#outage")).to_be_empty()
        page.get_by_role("button", name="Sign out").click()
        expect(page.get_by_label("Token")).to_be_visible()


def test_a_page_whose_worker_hangs_claims_nothing_about_the_present(page, tmp_path):
    with Cluster(tmp_path / "cluster", 3) as cluster:
        FedRun(cluster, tmp_path).advance(1)
        page.goto(address(cluster))
        claims = [page.get_by_text("3 up of 3"), page.get_by_text("1 active of 1"), card(page, "Runs").locator(".pill")]
        for claim in claims:
            expect(claim).to_be_visible()
        pid = cluster.nodes("worker")[0]["pid"]
        os.kill(pid, signal.SIGSTOP)
        expect(page.locator("#outage")).to_contain_text("does not answer, so this page may be out of date")
        for claim in claims:
            expect(claim).to_be_hidden()
        os.kill(pid, signal.SIGCONT)
        expect(page.locator("#outage")).to_be_empty()
        expect(claims[0]).to_be_visible()


def test_the_boxes_name_the_versions_that_the_table_shows(page, cluster, tmp_path):
    page.goto(address(cluster, f"runs/{growing_rules(cluster, tmp_path, 120)}/rules"))
    boxes, rule = [page.get_by_label(f"{end} version") for end in ("From", "To")], page.locator("tr.changed").first

    def pick(box, version):
        box.fill(str(version))
        box.press("Enter")

    def expect_versions(*versions):
        for box, weight, version in zip(boxes, ("del", "ins"), versions, strict=True):
            expect(rule.locator(f"{weight}:visible")).to_have_text(str(version))
            assert box.input_value() == str(version)

    pick(boxes[1], 100)
    expect(page.locator("#view .bad")).to_contain_text("has not saved version 100")
    pick(boxes[1], 40)
    expect_versions(1, 40)
    with answers_held_back(page, "**/state?*"):
        pick(boxes[0], 5)
        pick(boxes[1], 7)
        page.get_by_title("The version after").first.click()
        expect(rule).to_be_hidden()
    expect_versions(6, 7)
    with answers_held_back(page, "**/state?*"):
        pick(boxes[1], 20)
        page.go_back()
    expect_versions(6, 7)


@pytest.mark.parametrize("slow", ["**/v1/**", "**/sinks/*"])
def test_nothing_of_one_run_is_shown_while_another_loads(slow, page, cluster, tmp_path):
    first, second = (growing_rules(cluster, tmp_path, rules) for rules in (1, 2))
    page.goto(address(cluster, f"runs/{first}/queue"))
    expect(page.locator("tr.clickable")).to_have_text("41")
    with answers_held_back(page, slow):
        page.goto(address(cluster, f"runs/{second}/queue"))
        expect(page.locator("#heading")).not_to_contain_text(first)
        assert page.locator("tr.clickable").count() == 0
    expect(page.locator("tr.clickable")).to_have_text("42")


def test_a_plot_has_every_line_or_says_which_it_lacks(page, cluster, tmp_path):
    for rules, lines, caption in [(96, 213, "weight"), (990, 1000, "weight · the newest 1,000 of 1,107 lines")]:
        page.goto(address(cluster, f"runs/{growing_rules(cluster, tmp_path, rules)}/state"))
        expect(page.locator("figcaption")).to_have_text(caption)
        expect(page.locator("path.line")).to_have_count(lines)
    expect(card(page, "rules")).to_contain_text("990 rows, of which the first 500 are shown")


def test_a_run_shows_what_it_was_given_and_how_long_it_took(page, cluster, tmp_path):
    (tmp_path / "t.csv").write_text("id\n1\n2\n")
    text = f"# {MARKUP}\nparams: {{least: {BIG}, note: plain}}\ninputs: {{t: t.csv}}\nloop: {{iterations: 1}}\n"
    (tmp_path / "given.yaml").write_text(text)
    run = cluster.submit(tmp_path / "given.yaml", tmp_path, "--set", f"note={MARKUP}")
    cluster.wait_for_phase(run, "finished")
    status = cluster.status(run)
    page.goto(address(cluster))
    shown = page.locator("tr", has_text=run).get_by_title("began").inner_text()
    assert abs(1000 * float(shown.split()[-2]) - (status["ended_at_ms"] - status["began_at_ms"]) % 60_000) < 1000
    page.get_by_role("link", name=run).click()
    page.get_by_role("link", name="Workflow", exact=True).click()
    assert page.locator("pre").text_content() == text
    assert cells(card(page, "Parameters").locator("tbody tr")) == [["least", str(BIG)], ["note", MARKUP]]
    assert cells(card(page, "Inputs").locator("tbody tr"))[0][:5] == ["t", "t.csv", "1", "7 B", "2"]


def test_every_tab_copes_with_workflows_of_other_shapes(page, cluster, tmp_path):
    for case in load_cases("loop", "failing")[::6]:
        look_at_every_tab(page, cluster, case, tmp_path / case.name)


def look_at_every_tab(page, cluster, case, folder):
    run = cluster.submit(*case.write(folder))
    cluster.command("results", run, "--out", folder / "out", "--follow", check=False)
    for place in ("graph", "graph?part=once", "state", "rules", "queue"):
        page.goto("about:blank")
        page.goto(address(cluster, f"runs/{run}/{place}"))
        expect(page.locator("#view .card").first).to_be_visible()
        assert page.locator("#view .bad").all_inner_texts() == [], (case.name, place)
        assert not re.search(r'="[^"]*(NaN|Infinity|undefined)', page.inner_html("#view")), (case.name, place)
    if page.locator("tr.clickable").count():
        page.locator("tr.clickable").last.click()
        expect(page.locator("aside")).to_contain_text(re.compile("saved version|cannot|no value"))
        assert page.locator("aside .history").count() == 1, (case.name, page.inner_text("aside"))


def test_a_queue_is_sorted_filtered_and_downloaded_and_why_is_in_view(page, cluster, claims):
    cluster.wait_for_phase(run := cluster.submit(ROOT / "examples/calibrate.yaml", claims), "finished")
    queue = answers(cluster, "preview", run, "shortlist")
    want = sorted((row for row in queue if row["region"] == 1), key=lambda row: -row["amount_cents"])
    page.set_viewport_size({"width": 600, "height": 500})
    page.goto(address(cluster, f"runs/{run}/queue?sort=amount_cents"))
    page.get_by_role("link", name="amount_cents ↑").click()
    expect(page.get_by_role("link", name="amount_cents ↓")).to_be_visible()
    page.get_by_label("Filter").fill("region=1")
    page.keyboard.press("Enter")
    expect(page.locator("tr.clickable td:nth-child(3)")).to_have_text([str(row["claim_id"]) for row in want[:25]])
    with page.expect_download() as download:
        page.get_by_role("button", name="Download").click()
    saved = csv.DictReader(download.value.path().read_text("utf-8-sig").splitlines())
    assert [int(row["claim_id"]) for row in saved] == [row["claim_id"] for row in want] != []
    page.locator("tr.clickable").last.click()
    expect(page.locator("aside")).to_contain_text("thresholds in force")
    expect(page.locator("aside h2")).to_be_in_viewport()

    (low,) = answers(cluster, "preview", run, "judged", "--where", "NOT is_flagged", "--limit", 1)
    page.get_by_label("Key").fill(str(low["claim_id"]))
    page.keyboard.press("Enter")
    expect(page.locator("aside")).to_contain_text("It dropped out at the step flagged")


def test_a_run_is_amended_forked_previewed_and_compared(page, tmp_path):
    with Cluster(tmp_path / "cluster", 3) as cluster:
        run = FedRun(cluster, tmp_path, case=CASE)
        run.advance(4)
        page.goto(address(cluster, f"runs/{run.id}/change"))
        for predicate, words in [("cents >", "are refused"), ("extra = 1", "these rows in version 7")]:
            page.get_by_label("rules").fill(json.dumps([{"rule_id": BIG, "predicate": predicate, "weight": 30}]))
            card(page, "rules").get_by_role("button").click()
            expect(page.locator(".outcome")).to_contain_text(words)
        run.advance(run.last)
        page.get_by_label("$least").fill("60")
        page.get_by_label("Id", exact=True).fill("stricter")
        page.get_by_role("button", name="Fork at version 4").click()
        page.wait_for_url("**/stricter/compare")
        rules = [(7, "rules", f"SELECT {BIG}, 'extra = 1', 30")]
        knobs = check_output(cluster, run.id, run.data, amendments=rules)["state/knob"].to_pylist()
        cluster.wait_for_phase("stricter", "finished")

        page.goto(address(cluster, f"runs/{run.id}/state?version=9"))
        expect(card(page, "knob").locator("tbody td.number")).to_have_text([str(it) for it in knobs[8].values()][1:])
        page.goto(address(cluster, "runs/stricter/preview?version=5&step=enriched"))
        expect(page.locator("tbody tr")).to_have_count(
            len(answers(cluster, "preview", "stricter", "enriched", "--at", 5))
        )

        page.goto(address(cluster))
        page.get_by_label("Search").fill("least=60")
        expect(card(page, "Runs").get_by_role("link")).to_have_text(["stricter"])
        page.get_by_label("Search").fill("least")
        page.get_by_label("Tick all").check()
        page.get_by_role("button", name="Compare").click()
        expect(page.locator("path.line[d^=M]")).to_have_count(2)
        differences = answers(cluster, "diff", run.id, "stricter", "queue", "--key", "id")
        expect(card(page, "Differences").locator(".pill")).to_have_text([it["change"] for it in differences])
        os.kill((victim := cluster.nodes("worker")[2])["pid"], signal.SIGKILL)
        page.goto(address(cluster))
        expect(page.locator("#view > :first-child")).to_have_text(f"1 worker down: {victim['name']}")


def test_a_run_shows_that_it_has_not_converged_and_is_active_until_it_is_delivered(page, tmp_path):
    (workflow := tmp_path / "workflow.yaml").write_text(
        "loop: {iterations: 2, until: SELECT false}\nsteps: {s: SELECT 1 AS n}\n"
        "sinks: {queue: {from: s, postgres: {connection: claims}}}"
    )
    with Postgres() as database, Cluster(tmp_path / "cluster", 2, BATON_POSTGRES_CLAIMS=database.url) as cluster:
        database.query(
            "CREATE TABLE queue (_run text, _uid text, _version int, _row int, n int CONSTRAINT once UNIQUE)"
        )
        cluster.wait_for_phase(run := cluster.submit(workflow, tmp_path), "finished")
        page.goto(address(cluster))
        expect(card(page, "Runs")).to_contain_text(re.compile("1 active of 1.*once"))
        database.query("ALTER TABLE queue DROP CONSTRAINT once")
        expect(card(page, "Runs")).to_contain_text(re.compile("0 active of 1.*never true"), timeout=30_000)
        page.get_by_role("link", name=run).click()
        expect(page.locator("dl.facts")).to_contain_text("Ended byiterations")
        expect(page.locator("p.notice")).to_contain_text("never true")
        page.goto("about:blank")
