"""What all clients of a recording share."""

import json
import os
import random
import re
import traceback

from cases.rig.basics import ROOT

from recorder import keys
from recorder.cluster import ask, cli, said
from recorder.history import IDS, STOP, note, now
from recorder.options import A

REFUSAL = re.compile(
    "was expected|exists already|has appended lines|no table named|does not hold|was removed after|"
    "rolled back|"
    "would shrink|has no keys|repeated lines|has no backup|no such backup|nothing was done|lacks lines|"
    "has no version|is kept|no longer kept|has no takedown|view named|has been replaced since"
)


class Actor:
    def __init__(self, group, number):
        self.g, self.rng = group, random.Random(f"{A.seed} {group.name} {number}")
        self.dir = f"{ROOT}/in/{group.name}-{number}"
        self.name, self.number, self.done, self.tags, self.written = (
            f"{group.name}-{number}",
            number,
            [],
            {},
            {},
        )
        os.makedirs(self.dir)

    def node(self):
        return self.rng.randrange(A.nodes)

    def maybe(self, chance):
        return self.rng.random() < chance

    def op(self, kind, table=None, **more):
        table = table or self.rng.choice("aab")
        return dict(id=next(IDS), kind=kind, g=self.g.name, who=self.name, table=table, t0=now(), **more)

    def full(self, op):
        return self.g.name + op["table"]

    def path(self, op, rest=""):
        return f"/v1/tables/{self.full(op)}{rest}"

    def recipes(self, clean=False):
        rng, made = self.rng, []
        for _ in range(rng.choice([1, 1, 2])):
            shape = rng.choice(["hot", "hot", "busy", "busy", "wide", "host"] + ([] if clean else ["odd"]))
            shape = "fixed" if A.corrections and self.maybe(0.15) else shape
            count = rng.choice(
                [1, 1, 2, 5] if shape in ("hot", "fixed", "busy", "odd") else [1, 3, 20, 20, 100, 400]
            )
            if self.maybe(0.012) and shape in ("hot", "wide", "host") and not (clean and A.corrections):
                count = 8000  # over 1 MiB
            if shape == "odd" and A.long and self.maybe(0.4):
                shape = "long"
            made.append([shape, rng.randrange(1 << 40), count])
        self.g.recent = self.g.recent[-60:] + made
        return made

    def prefix(self):
        host = self.rng.choice(keys.HOT + (self.rng.randrange(keys.HOSTS),))
        whole = keys.urlkey(host, self.rng.randrange(2)) + " 201"
        return whole[: self.rng.choice([7, 10, 12, 13, 13, 16, 16])]

    def once(self, op, method, path, query=(), body=None, headers=None):
        """A request that has no id, and so cannot be repeated. Returns its JSON or text, if it succeeded."""
        op["node"] = self.node()
        status, data, _ = ask(op["node"], method, path, query, body, headers)
        op.update(status=status, end="ok" if 200 <= status < 300 else "unsent" if status < 0 else "unknown")
        if op["end"] == "ok":
            return json.loads(data) if data.startswith(b"{") else data
        op["error"] = said(data)
        if (400 <= status < 500 or REFUSAL.search(op["error"])) and "the lines were added" not in op["error"]:
            op["end"] = "refused"

    def command(self, op, *words):
        status, out, error = cli(*words)
        op.update(node="cli", status=status, end="ok")
        if status != 0:
            op.update(end="refused" if REFUSAL.search(error) else "unknown", error=error)
            return None
        return out.decode() + error or " "

    def limit(self):
        return self.rng.uniform(0.01, 0.25) if self.maybe(A.impatient) else 100

    def loop(self, weights, rest):
        for _ in range(200_000):
            if STOP.wait(self.rng.expovariate(1 / rest)):
                return
            try:
                getattr(self, self.rng.choices(list(weights), list(weights.values()))[0])()
            except Exception:
                note({"kind": "harness", "error": traceback.format_exc()})
