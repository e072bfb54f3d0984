"""An input file began with a byte order mark, so one key does. The operator adds that key, as `cat` shows it,
to the list that each night's `merge` removes. The first night removes it, and the second must only report it
as unmatched. In the control the key has no mark."""

from cases.rig.inputs import sorted_text, url_text, write
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    stray = (b"" if control else b"\xef\xbb\xbf") + b"org,stray)/\n"
    c.must("submit", "t", stdin=stray + url_text("a", 100))
    unwanted = write("unwanted", [b"com,spam)/\n", stray])
    c.must("merge", "t", "-", "--remove", unwanted, stdin=url_text("b", 10))
    c.require_table("t", sorted_text(url_text("a", 100) + url_text("b", 10)))
    status, _, said = c.attempt("merge", "t", "-", "--remove", unwanted, stdin=url_text("c", 10))
    return status != 0, f"the second merge exits {status}: {said[-250:]}"
