"""Given HISTORY GROUP TABLES FROM TO [reads], prints the faults and requests of that time."""

import json
import sys

path, group, tables, start, end, *reads = sys.argv[1:]
for op in sorted(map(json.loads, open(path)), key=lambda op: op["t1"]):
    is_wanted = op.get("g") == group and op["table"] in tables and op["kind"] != "use"
    is_wanted = is_wanted and (reads or op["kind"] not in ("read", "diff", "versions"))
    if (is_wanted or op["kind"] == "fault") and op["t1"] > float(start) and op["t0"] < float(end):
        rest = {
            k: v
            for k, v in op.items()
            if k not in "id kind g who t0 t1 report rid".split() and v not in ([], None)
        }
        if len(rest.get("add", ())) > 3:
            rest["add"] = len(rest["add"])
        print(
            f"{op['t0']:.3f}-{op['t1']:.3f} #{op['id']} {op['kind']}", *(f"{k}={v}" for k, v in rest.items())
        )
