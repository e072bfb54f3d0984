"""Given a HISTORY that passes, plants each error, or those named, and shows that the checker objects."""

import multiprocessing
import random
import sys

from recorder import check

RNG = random.Random()


def pick(history, kind, test=lambda op: True):
    return RNG.choice(
        [op for op in history if op["kind"] == kind and op.get("end", "ok") == "ok" and test(op)]
    )


def has_lines(op):
    return op["status"] == 200 and not op["got"].startswith("0:")


def stale(history, table, differs):
    """A look-up gets the answer that the same query had before a change that was confirmed meanwhile."""
    last, pairs = {}, []
    for op in sorted(history, key=lambda op: op["t1"]):
        if op["kind"] == "read" and op.get("etag") and not op["at"] and op["table"] in table:
            older = last.setdefault(str([op[name] for name in ("g", "table", "via", "q")]), [])
            if len(older) > 1 and older[-1]["t1"] < op["t0"] and older[-1]["etag"] == op["etag"]:
                pairs += [(older[-2], op)] * (
                    older[-2]["got"] != op["got"] and differs(older[-2]["etag"], op["etag"])
                )
            older.append(op)
    old, op = RNG.choice(pairs)
    op.update(got=old["got"], etag=old["etag"])


def invent(history, like, **fields):
    """A confirmed request that had no effect."""
    history.append(dict(pick(history, "append", lambda op: op["table"] == "a"), id=10**9, **like, **fields))


def report(history):
    return pick(history, "merge", lambda op: "report" in op)["report"]


def add_to(fields, name, amount=1):
    fields[name] += amount


def revoked_token_works(history):
    end = pick(history, "revoke")
    pick(history, "use", lambda op: op["of"] == end["of"] and op["t0"] > end["t1"]).update(status=403)


def over_the_bound(history):
    one = pick(history, "merge", lambda op: op.get("report", {}).get("crash_free"))["report"]
    add_to(one["bytes"], "sort", one["sort_bound"])
    add_to(one, "total_bytes", one["sort_bound"])


def unguarded(history):
    for op in history:
        op.get("options", {}).pop("discard_appended", None)


def tables_stay_open(history):
    """Only the reads of tables are left to show it."""
    pick(history, "take", lambda op: op["table"] == "v")["prefixes"].append("org,h0")
    history[:] = [op for op in history if (op["kind"], op.get("table")) != ("read", "v")]


def only_current_is_kept(history):
    op = pick(history, "versions", lambda op: op["status"] == 200 and op["keep"] > 1 and len(op["got"]) > 2)
    op["got"] = [one for one in op["got"] if one[0] == op["current"]]


def versions_linger(history):
    """A list still has the versions of the one before it."""
    last, pairs = {}, []
    for op in sorted(history, key=lambda op: op["t1"]):
        if op["kind"] == "versions" and op["status"] == 200:
            gone = [one for one in last.get((op["g"], op["table"]), []) if one not in op["got"]]
            pairs += [(op, gone)] * (len(gone) > 1)
            last[op["g"], op["table"]] = op["got"]
    op, gone = RNG.choice(pairs)
    op["got"] = gone + op["got"]


def changed_too_high(history):
    changed = pick(
        history,
        "merge",
        lambda op: op.get("report", {}).get("base_version") and op["report"]["changed_exact"],
    )
    for name in "added", "removed":
        add_to(changed["report"]["changed"], name)


def correction_leaves_old_line(history):
    """A post is said to end with another form of a line than the one that stayed."""
    op = pick(history, "post", lambda op: op["add"][-1][0] == "fixed")
    op["add"].append(["hot", *op["add"][-1][1:]])


ERRORS = {
    "a look-up has a wrong byte": lambda h: add_to(pick(h, "read", has_lines), "got", "x"),
    "a view has a wrong byte": lambda h: add_to(
        pick(h, "read", lambda op: has_lines(op) and op["table"] == "v"), "got", "x"
    ),
    "a diff has a wrong byte": lambda h: add_to(pick(h, "diff", has_lines), "got", "x"),
    "a look-up is one version stale": lambda h: stale(h, "ab", lambda a, b: a[:14] != b[:14]),
    "a takedown hides too little": lambda h: pick(h, "take", lambda op: op["table"] == "a")[
        "prefixes"
    ].append("org,h0"),
    "a view is stale": lambda h: stale(h, "v", str.__ne__),
    "an append is lost": lambda h: invent(h, {}, add=[["busy", 1, 1]], added=1),
    "a post is lost": lambda h: invent(h, {"kind": "post"}, add=[["busy", 1, 1]], version=None),
    "a takedown is lost": lambda h: invent(h, {"kind": "take"}, prefixes=["org,h007)"], keys=[], number=None),
    "an rm is lost": lambda h: invent(h, {"kind": "rm"}),
    "a rollback acts twice": lambda h: h.remove(pick(h, "rollback", lambda op: not op["to"])),
    "a failed merge takes effect": lambda h: pick(h, "merge").update(end="refused", error="it failed"),
    "a submit loses a key": lambda h: pick(h, "submit")["add"].append(["hot", 1, 1]),
    "a backup holds another version": lambda h: add_to(pick(h, "backup")["got"], "version", 1000),
    "--if-version is ignored": lambda h: pick(h, "merge")["options"].update(if_version=10**6),
    "appended lines are dropped unasked": unguarded,
    "D is off by one": lambda h: add_to(report(h), "distinguishing_prefix_sum"),
    "sorting passes the bound": over_the_bound,
    "a verdict changes": lambda h: pick(h, "verdict", lambda op: op["status"] == 200)["report"].update(
        state="queued"
    ),
    "a repeat starts a new job": lambda h: pick(h, "again", lambda op: op["got"]).update(got="0" * 12),
    "a revoked token works": revoked_token_works,
    "a node passes --memory": lambda h: pick(h, "memory").update(bytes=1 << 40),
    "a view's takedown leaves its tables open": tables_stay_open,
    "a takedown appears unasked": lambda h: add_to(pick(h, "takedowns"), "got", "a"),
    "a restore ignores --keep": lambda h: pick(h, "restore")["options"].update(keep=9),
    "a kept version goes early": only_current_is_kept,
    "versions beyond --keep linger": versions_linger,
    "an exact `changed` is too high": changed_too_high,
    "a delete miscounts": lambda h: add_to(pick(h, "delete"), "count"),
    "a refused post is committed": lambda h: pick(h, "post", lambda op: op["add"][0][0] == "busy").update(
        end="refused"
    ),
    "a correction leaves the old line": correction_leaves_old_line,
}


def try_one(name):
    RNG.seed(1)
    try:
        ERRORS[name](history := check.load(sys.argv[1]))
    except IndexError:
        return "NOT PLANTED", name, "the record has no such request"
    found = check.check(history, quiet=True)
    return "caught" if found else "MISSED", name, dict(found)


if __name__ == "__main__":
    assert not check.check(check.load(sys.argv[1]), quiet=True), "the record must pass as it is"
    missed = 0
    with multiprocessing.get_context("fork").Pool(4, maxtasksperchild=1) as pool:
        for result in pool.imap(try_one, sys.argv[2:] or ERRORS):
            missed += result[0] != "caught"
            print(*result, sep=" | ", flush=True)
    sys.exit(bool(missed))
