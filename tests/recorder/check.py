"""Judges a history.jsonl: the search for an order, and then simpler rules. Exits 1 on a violation."""

import collections
import gc
import json
import re
import sys

from recorder import keys
from recorder.contents import changes, has, prefix_sum
from recorder.model import JOBS
from recorder.search import Search


def check_report(op, faults, setup, complain):
    r = op["report"]
    if r["state"] != op["state"] or r["version"] != (op["version"] or 0):
        complain("the report has another verdict", op)
    if r["total_bytes"] != sum(r["bytes"].values()) or r["crash_free"] != (not r["crashed"]):
        complain("the report does not add up", op)
    near = [f for f in faults if f["t0"] < op["t1"] + 1 and f["t1"] + 15 > op["t0"]]
    if set(r["crashed"]) - {f"n{node}" for fault in near for node in fault["nodes"]}:
        complain("a sound node is called crashed", op)
    if op["state"] != "committed":
        return
    if r["crash_free"] and r["bytes"]["sort"] > 2 * r["distinguishing_prefix_sum"] + (setup["nodes"] << 18):
        complain("over the bound", op)
    if r["keys"] + sum(r["dropped"].values()) != r["input_keys"]:
        complain("keys and dropped are not the input", op)
    wrongs = []
    for old, given, left, content in op.get("outcomes", ()):
        wanted = dict(
            keys=content.count, output_bytes=content.bytes, input_keys=given.count, input_bytes=given.bytes
        )
        wanted["dropped"] = dict(
            duplicates=left.count - content.count, headers=0, removed=given.count - left.count
        )
        wanted["distinguishing_prefix_sum"] = prefix_sum(left)
        wrong = {name: (r[name], value) for name, value in wanted.items() if r[name] != value}
        unmatched, listed = sum(not has(given, key) for key in op["mask"].listed), r["listed"]
        if (
            listed["keys"] != len(op["mask"].listed)
            or not unmatched * listed["exact"] <= listed["unmatched"] <= unmatched
        ):
            wrong["listed"] = listed, len(op["mask"].listed), unmatched
        if r["base_version"] == old.number != 0:
            counts = [count for _, count in changes(old.content, content)]
            true = sum(one for one in counts if one > 0), -sum(one for one in counts if one < 0)
            more = {r["changed"]["added"] - true[0], r["changed"]["removed"] - true[1]}
            may_be_more = op["kind"] != "merge" or op["options"].get("unique")
            if len(more) > 1 or min(more) < 0 or (more != {0} if r["changed_exact"] else not may_be_more):
                wrong["changed"] = r["changed"], r["changed_exact"], true
        if not wrong:
            return
        wrongs.append(wrong)
    if wrongs:
        wrong = min(wrongs, key=len)
        complain(f"the report is wrong in {sorted(wrong)}", op, f"(reported, true): {wrong}")


def check(history, quiet=False):
    found = collections.Counter()

    def complain(rule, op, more=""):
        found[rule] += 1
        if found[rule] <= 4 and not quiet:
            hidden = "input bit lines mask first query outcomes states report replaces".split()
            shown = {key: value for key, value in op.items() if key not in hidden}
            if len(shown.get("add", ())) > 3:
                shown["add"] = len(shown["add"])
            print("VIOLATION", rule, json.dumps(shown)[:1200], more[:1500])

    kinds = collections.defaultdict(list)
    for op in history:
        kinds[op["kind"]].append(op)
        op["ended"] = op["t1"]
    setup, faults = kinds["setup"][0], kinds["fault"]
    for group in sorted({op["g"] for op in history if "g" in op}):
        search = Search([op for op in history if op.get("g") == group], complain, setup.get("corrections"))
        quiet or print(f"{group}: {search.judged} requests ordered, in {search.tried} tries")
    jobs = {op["job"]: op for kind in JOBS for op in kinds[kind] if "job" in op}
    for op in jobs.values():
        if "report" in op:
            check_report(op, faults, setup, complain)
        if "vanished" in op or op.get("stuck"):
            complain("an accepted job vanished or never ended", op)
        elif op.get("cancel") in (200, 409) and (op["cancel"] == 409) != (op["state"] == "committed"):
            complain("cancel and verdict differ", op)
    for last in kinds["verdict"]:
        op, report = jobs.get(last["job"]), last["report"]
        if op and last["status"] == 200:
            fixed = "keys", "input_keys", "distinguishing_prefix_sum", "dropped", "changed"
            if (report["state"], report["version"]) != (op["state"], op["version"] or 0):
                complain("the verdict changed", op, str(report))
            elif "report" in op and any(report[name] != op["report"][name] for name in fixed):
                complain("the report changed", op, str(report))
            elif (
                "report" in op
                and report["bytes"]["sort"] < op["report"]["bytes"]["sort"]
                and not report["unknown"]
            ):
                complain("the sorting bytes shrank", op, f"{op['report']['bytes']} {report['bytes']}")
        elif op and last["status"] == 404 and len(jobs) < 1000:
            complain("the job is forgotten", op)
    by_id = {op["id"]: op for op in history}
    for op in kinds["append"]:
        if (
            op.get("added") not in (None, len(keys.expand(op["add"])))
            or op.get("discarded")
            and not op["tries"]
        ):
            complain("a wrong answer to an append", op)
    for op in kinds["again"]:
        first = by_id[op["of"]]
        if op["got"] and op["got"] != (first.get("job") or [first["added"], first["version"]]):
            complain("a repeat has another answer", op)
        if re.search("had other|was a ", op["error"] or ""):
            complain("the same request is called another", op, json.dumps(first["options"]) + first["how"])
    for op in kinds["rollback"]:
        rivals = (
            [
                o
                for o in history
                if o.get("g") == op["g"]
                and o.get("table") == op["table"]
                and o is not op
                and o["t0"] < op["t1"]
                and o["t1"] > op["t0"]
                and o["kind"] in (*JOBS, "append", "post", "delete", "rollback", "rm")
            ]
            if op["end"] == "ok" and op["to"] not in (0, op["current"])
            else True
        )
        if not rivals:
            complain("the answer names another version", op)
    for op in kinds["read"]:
        made = "sizes" in op and jobs.get(op["etag"].strip('"').split("-")[1])
        most = made and made["options"].get("part_size")
        if any(
            size > stored or most and count > 1 and stored > most
            for count, stored, size in op.get("sizes", ())
        ):
            complain("a part is too large", op)
    revoked = {op["of"]: op for op in kinds["revoke"]}
    for op in kinds["use"]:
        grant, end = by_id[op["of"]], revoked.get(op["of"])
        allowed = op["table"] == "a" and (
            grant["allow"] == "write" or grant["allow"] == "read" and op["what"] == "/keys"
        )
        if op["status"] in (200, 403, 404) and end and end["end"] == "ok" and end["t1"] < op["t0"]:
            complain("a revoked token works", op)
        if op["status"] == 200 and not allowed or op["status"] == 403 and allowed:
            complain("a token has the wrong rights", op)
        if op["status"] == 401 and (not end or op["t1"] < end["t0"]):
            op.update(end="error", error="a confirmed token is refused")
    for op in kinds["memory"]:
        if op["bytes"] > setup["memory_bytes"]:
            complain("over --memory", op)
    for op in kinds["died"] + kinds["unsettled"] + kinds["harness"]:
        complain({"died": "a node crashed", "unsettled": "no recovery"}.get(op["kind"], "recorder error"), op)
    for op in kinds["unreadable"]:
        complain("a kept version is unreadable while all nodes are up", op)
    if not kinds["finished"] or kinds["finished"][0]["open"]:
        complain("a client never ended", {})
    # Failures, by how many machines were at fault. With none or one they need a look.
    failures = collections.defaultdict(list)
    for op in history:
        errors = [tuple(one) for one in op.get("tries", ())]
        if op.get("unexplained") or op.get("end") in ("error", "unknown") and op.get("status") != -1:
            errors.append((op["ended"], op.get("error") or ""))
        for when, error in errors:
            near = {node for f in faults if f["t0"] < when and f["t1"] + 6 > op["t0"] for node in f["nodes"]}
            rotten = {f["nodes"][0] for f in faults if f["what"] in ("rot", "lose") and f["t0"] < when}
            near |= rotten
            if re.search("add up|out of order" if rotten else "(?<!or )damaged|add up|out of order", error):
                complain("damage is reported", op)
            is_local = re.match(r"\w+(Error|Read|Disconnected)\(", error)
            if "timed out" in error[:50] and (
                op.get("tries") and when - op["t0"] < 90 or op["kind"] == "again"
            ):
                continue  # a writer that was made to die
            if op.get("node") not in near and not (is_local and near):
                text = re.sub(r"\b[0-9a-f]{12,}\b|\d+", "N", error.strip()[-170:])
                failures[min(len(near), 2), op["kind"], op.get("via", ""), text].append(op["id"])
    if not quiet:
        for (count, *rest), ids in sorted(failures.items()):
            print(
                f"failed with {count}{'+' * (count == 2)} at fault: {len(ids)} x", *map(repr, rest), ids[:3]
            )
        print("faults:", dict(collections.Counter(op["what"] for op in faults)))
        print("confirmed:", dict(collections.Counter(op["kind"] for op in history if op.get("end") == "ok")))
        print("peak MiB:", max([op["bytes"] for op in kinds["memory"]] or [0]) >> 20)
        print("VIOLATIONS:" if found else "held", dict(found) or "")
    return found


def load(path):
    gc.disable()  # nearly all is kept
    return [json.loads(line) for line in open(path)]


if __name__ == "__main__":
    sys.exit(bool(check(load(sys.argv[1]))))
