"""The console runs what it shows, and shows what a query ran on."""

import pytest
from support import copying

PICK = """.param least: number = 0
.param label: symbol = "plain"
.decl wanted(x: number)
.input wanted
.decl picked(x: number, label: symbol)
.output picked
picked(x, $label) :- n(x), wanted(x), x >= $least.
"""
LONG = PICK + "// padding\n" * 1000
COUNT = ".decl wanted(x: number) .input wanted\n?- c = count : { wanted(_) }."


@pytest.fixture(scope="module", autouse=True)
def two_data_sets(plain):
    plain.load("low", {"n": [1, 2, 3]})
    plain.load("high", {"n": [1, 4, 5], "m": [4]})


def edit_a_copy(browser, cluster, query):
    browser.sign_in(cluster)
    browser.go(f"/queries/{query.id}")
    browser.click("Edit a copy")
    browser.sees(".verdict", "No errors")


def run(browser):
    browser.click("Run")
    browser.sees(".final .output", " row")
    browser.sees(".inputs")
    return browser.texts(".final td")


def value(browser, name):
    return browser.find(f"[name={name}]").get_attribute("value")


@pytest.mark.parametrize("program", [PICK, LONG], ids=["short", "long"])
def test_a_copy_keeps_facts_and_parameters_and_takes_a_new_data_set(browser, plain, program):
    query = plain.query(program, "low", facts={"wanted": [1, 2, 4]}, params={"least": 2})
    edit_a_copy(browser, plain, query)
    assert value(browser, "facts").split() == ["wanted(1)", "wanted(2)", "wanted(4)"]
    assert value(browser, "least") == "2"
    browser.find("option[value=high]").click()
    assert run(browser) == ["4", "plain"]
    assert browser.texts(".inputs .datasets") == ["high"]
    assert browser.texts(".inputs .parameters div") == ["least = 2", "label = plain"]
    assert browser.texts(".inputs .facts div") == ["wanted(1)", "wanted(2)", "wanted(4)"]


def test_a_copy_keeps_several_data_sets_and_its_choices_among_them(browser, plain):
    program = ".decl a(x: number) .decl b(x: number) .output a, b\na(x) :- n(x), m(x). b(7)."
    query = plain.query(program, ["low", "high"], use={"n": "high"}, only=["a"])
    edit_a_copy(browser, plain, query)
    assert (value(browser, "use"), value(browser, "only")) == ("n=high", "a")
    assert run(browser) == ["4"]


def test_a_data_set_that_the_rules_name_is_shown(browser, plain):
    edit_a_copy(browser, plain, plain.query('.input m(dataset="high")\n?- m(x).', "low"))
    browser.sees(".verdict .warning", "name the data set high")
    assert run(browser) == ["4"]
    assert browser.texts(".inputs .datasets a") == ["low", "high"]


@pytest.mark.parametrize(("label", "shown"), [("", '""'), ("two\nlines", r'"two\nlines"')])
def test_a_copy_keeps_a_parameter_that_a_plain_field_would_change(browser, plain, label, shown):
    query = plain.query(PICK, "low", facts={"wanted": [1]}, params={"label": label})
    edit_a_copy(browser, plain, query)
    assert run(browser) == ["1", shown]


def test_a_copy_does_not_run_unasked_without_facts_that_were_too_many(browser, plain):
    edit_a_copy(browser, plain, plain.query(COUNT, facts={"wanted": range(5000)}))
    browser.sees(".missing", "wanted (5000 rows)")
    browser.type("[name=facts]", "wanted(1)")
    browser.click("Run")
    browser.sees(".bad", "without those facts")
    browser.click("Go on without them")
    assert run(browser) == ["1"]


def test_parameters_outlast_back_and_a_reload(browser, plain):
    edit_a_copy(browser, plain, plain.query(PICK, "low", facts={"wanted": [1, 2, 3]}))
    browser.type("[name=least]", "3")
    assert run(browser) == ["3", "plain"]
    for leave in (browser.driver.back, browser.driver.refresh):
        leave()
        assert (value(browser, "least"), value(browser, "dataset")) == ("3", "low")
    assert run(browser) == ["3", "plain"]


def test_a_checks_reply_takes_no_keystroke(browser, plain):
    edit_a_copy(browser, plain, plain.query(PICK, "low", facts={"wanted": [1]}))
    browser.type("[name=facts]", "wanted(3)")
    browser.type("[name=label]", "be")
    browser.driver.execute_script("document.querySelector('.verdict').replaceChildren()")
    browser.sees(".verdict", "No errors")
    browser.driver.switch_to.active_element.send_keys("fore")
    assert run(browser) == ["3", "before"]


def test_a_data_set_that_has_been_dropped_stays_chosen(browser, plain):
    plain.load("gone", {"n": [1]})
    query = plain.query(PICK, "gone", facts={"wanted": [1]})
    plain.drop("gone")
    browser.sign_in(plain)
    browser.go(f"/queries/{query.id}")
    browser.click("Edit a copy")
    browser.sees("option", "high")
    assert value(browser, "dataset") == "gone"
    browser.sees(".verdict .bad", "gone")


def test_different_symbols_look_different(browser, plain):
    symbols = ["a b", "a  b", " a b", "a b ", "a\tb", "a\nb", "a\u00a0b", "a b\u200b", '"a b "']
    symbols += ["", " ", "\udce4", "\udcfc", "\u00e9", "e\u0301"]
    query = plain.query(copying("s: symbol"), facts={"given": symbols})
    browser.sign_in(plain)
    browser.go(f"/queries/{query.id}")
    browser.sees(".final td", "a b")
    script = "return [...document.querySelectorAll('.final td')].map(cell => cell.innerText)"
    shown = set(browser.driver.execute_script(script))
    assert len(shown) == len(symbols)
    assert {"a b", '"a  b"', '"a\\u{a0}b"', '"\\xe4"', '""', '"e\\u{301}"'} <= shown
