"""What the console shows of a result is all of it, and is current."""

from support import counting, eventually

COUNT_EDGES = ".decl n(c: number) .output n\nn(c) :- c = count : edge(_, _, _)."


def test_an_open_data_set_follows_its_changes(browser, cluster, tmp_path):
    cluster.load("watched", {"edge": [(1, 2)]})
    cluster.query("?- edge(x, _).", "watched", save_as="watched")
    browser.sign_in(cluster)
    browser.download_to(tmp_path)
    browser.go("/datasets/watched")
    eventually(lambda: len(browser.texts(".output tbody tr")) == 2)
    cluster.load("watched", {"edge": [(2, 77)]}, append=True)
    browser.sees(".notice", "answer is stale")
    eventually(lambda: len(browser.texts(".output tbody tr")) == 3)
    browser.find(".warning + .output .pager button").click()
    eventually((tmp_path / "answer.stale.csv").exists)


def edit_a_copy_with_a_fact(browser, cluster):
    answer = cluster.query("components", facts={"edge": [(1, 2, 1)]})
    browser.sign_in(cluster)
    browser.go(f"/queries/{answer.id}")
    browser.click("Edit a copy")
    assert "edge(1, 2, 1)" in browser.find("[name=facts]").get_attribute("value")


def test_querying_a_data_set_leaves_earlier_facts_behind(browser, cluster):
    cluster.load("counted", {"edge": [(n, n + 1, 1) for n in range(37)]})
    edit_a_copy_with_a_fact(browser, cluster)
    browser.go("/datasets/counted")
    browser.click("Query it")
    browser.write(COUNT_EDGES)
    browser.click("Run")
    browser.sees(".final td")
    assert browser.texts(".final td") == ["37"]


def test_a_library_program_leaves_earlier_facts_behind(browser, cluster):
    edit_a_copy_with_a_fact(browser, cluster)
    browser.click("shortest-paths")
    browser.sees(".verdict", "gives distance")
    assert browser.find("[name=facts]").get_attribute("value") == ""


def test_typed_facts_are_not_discarded_without_asking(browser, cluster):
    edit_a_copy_with_a_fact(browser, cluster)
    browser.type("[name=facts]", "edge(5, 6, 1)")
    browser.click("shortest-paths")
    browser.driver.switch_to.alert.dismiss()
    assert browser.find("[name=facts]").get_attribute("value") == "edge(5, 6, 1)"


def test_sizes_and_relations_without_columns_are_shown(browser, cluster):
    answer = cluster.query(
        """
        .decl n(x: number) .printsize n  n(x) :- x = range(0, 45).
        .decl some() .decl none() .output some, none
        some() :- n(3).  none() :- n(x), x * x = 5.
        """
    )
    browser.sign_in(cluster)
    browser.go(f"/queries/{answer.id}")
    browser.sees(".final .size", "n has 45 rows")
    browser.sees(".final td", "true")
    browser.sees(".final .output", "False")


def test_a_download_has_the_chosen_order(browser, cluster, tmp_path):
    answer = cluster.query(counting(50))
    browser.sign_in(cluster)
    browser.download_to(tmp_path)
    browser.go(f"/queries/{answer.id}")
    expected = sorted((value for (value,) in answer["n"]), reverse=True)
    browser.find("[name=order] option:last-child").click()
    eventually(lambda: browser.texts(".final td") == [str(n) for n in expected[:20]])
    browser.click("Download")
    eventually((tmp_path / "n.csv").exists)
    assert list(map(int, (tmp_path / "n.csv").read_text().split()[1:])) == expected
