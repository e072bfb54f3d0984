"""An append is repeated under its id after its lines were discarded. It must not succeed without them."""

from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    wrong = []
    for verb, *options in (["rm"], ["rollback", "--discard-appended"], ["submit", "--discard-appended"]):
        table = verb
        c.must("submit", table, stdin=b"night\n")
        c.must("append", table, "--request-id", "x", stdin=b"post\n")
        c.must(*(["merge"] if control else [verb, *options]), table, stdin=b"other\n")
        for _ in range(4):  # until a new table has reached the old number
            status = c.attempt("append", table, "--request-id", "x", stdin=b"post\n")[0]
            if c.attempt("cat", table)[1].count(b"post") != (status == 0):
                wrong.append(verb)
            c.must("append", table, stdin=b"later\n")
    return bool(wrong), f"the answer did not fit the table after: {wrong}"
