"""A `merge --remove` whose list names 1,500 lines of its own input, which the table lacks. The report must
count no key as removed from the base, as `diff` does. In the control the input lacks those lines."""

from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", stdin=url_text("a", 20000))
    spam = url_text("spam", 1500)
    new = write("new", [url_text("b", 100), b"" if control else spam])
    changed = c.commit("merge", "t", new, "--remove", write("unwanted", [spam]))["changed"]
    assert [line[:1] for line in c.must("diff", "t@1", "t@2").splitlines()] == [b"+"] * 100
    return (changed["added"], changed["removed"]) != (100, 0), f"100 keys were added; reported: {changed}"
