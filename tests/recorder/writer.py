"""The requests that change tables, takedowns, views and backups."""

import gzip
import json
import os
import re
import time
import zlib
from pathlib import Path

from recorder import keys
from recorder.actor import REFUSAL, Actor
from recorder.cluster import ask, cli, said
from recorder.history import JOBS, note, now
from recorder.options import A

MIXES = {
    "all": dict(
        append=20, post=5, delete=4, merge=12, submit=7, rollback=7, rm=1, take=4, lift=5, view=1, again=5
    ),
    "crawl": dict(
        append=70, delete=3, merge=4, submit=0.4, rollback=1.5, rm=0.1, take=2, lift=3, view=0.3, again=4
    ),
    "outback": dict(
        post=50, delete=15, append=2, merge=5, submit=0.6, rollback=3, rm=0.3, take=3, lift=4, view=0.3
    ),
    "sift": dict(submit=40, merge=1, rollback=1.5, take=0.5, lift=2, again=2),
    "spread": dict(submit=25, merge=5, append=3, rollback=5, rm=0.4, take=1, lift=2),
    "reuse": dict(submit=25, merge=12, rollback=5, rm=0.2, take=4, lift=5, again=5, delete=0.5),
    "flip": dict(take=10, lift=16, rollback=25, append=10, merge=3, submit=1, rm=1, view=3),
    "nights": dict(submit=25, merge=8, append=2, rollback=4, rm=0.4, take=3, lift=4, view=0.3, again=3),
}


class Writer(Actor):
    def send_append(self, op, use_cli):
        body = keys.text(op["add"])
        if use_cli:
            words = "append", self.full(op), "--request-id", op["rid"]
            status, out, error = cli(*words, stdin=body, timeout=self.limit())
            found = re.search(r"appended ([\d,]+) .* version ([\d,]+)", out.decode() + error)
            return status == 0 and [int(one.replace(",", "")) for one in found.groups()], error, True
        body = gzip.compress(body, 1) if self.maybe(0.1) else body
        query = {"request_id": op["rid"]}
        status, data, _ = ask(
            self.node(), "POST", self.path(op, "/append"), query, body, timeout=self.limit()
        )
        got = status == 200 and json.loads(data)
        return got and [got["added"], got["version"]], said(data), status >= 0

    def append(self):
        op = self.op("append", add=self.recipes(), tries=[])
        op["rid"] = f"r{op['id']}"
        for _ in range(60):
            got, error, was_sent = self.send_append(op, self.maybe(0.08))
            if got:
                self.done.append(op)
                return note(op, end="ok", added=got[0], version=got[1])
            if re.search("was discarded|made version .* has been replaced since", error):
                return note(op, end="ok", error=error, discarded=True)
            if was_sent:
                op["tries"].append([now(), error])
            time.sleep(0.3)
        note(op, end="unknown", error=error)

    def post(self):
        op = self.op("post", add=self.recipes(clean=True))
        self.once(op, "POST", f"/outback/{self.full(op)}", body=keys.text(op["add"]))
        note(op)

    def delete(self):
        old = [one for one in self.g.recent if one[0] not in keys.ODD] or [["hot", 1, 1]]
        shape, seed, count = self.rng.choice(old)
        op = self.op("delete", remove=[[shape, seed, min(count, self.rng.choice([1, 2]))]])
        got = self.once(op, "POST", f"/outback/{self.full(op)}/delete", body=keys.text(op["remove"]))
        note(op, count=got and int(re.search(rb"Deleted (\d+)", got)[1]))

    def files(self, op):
        """Writes the input. A file that has not changed is left alone, unless it is `rewritten`."""
        how, wanted = op["how"], {}
        if how in ("local", "rewritten"):
            for recipe in op["add"]:
                dealt = [[] for _ in range(A.nodes)]
                for key in keys.make(*recipe):
                    dealt[zlib.crc32(key) % A.nodes if key.startswith(b"org,h0") else 0].append(key + b"\n")
                for node, lines in enumerate(dealt):
                    name = f"n{node}/" + ("all" if how == "rewritten" else "{}-{}-{}".format(*recipe))
                    if lines and (how == "rewritten" or recipe[0] not in keys.ODD):
                        wanted[name] = wanted.get(name, b"") + b"".join(lines)
                if how == "local" and recipe[0] in keys.ODD:
                    wanted["n0/{}-{}-{}".format(*recipe)] = keys.text([recipe])
        else:
            wanted = {"s/{}-{}-{}".format(*recipe): keys.text([recipe]) for recipe in op["add"]}
        folder = f"{self.dir}/{op['table']}-{op['kind']}-{how}"
        had = self.written.setdefault(folder, {})
        for name in set(had) - set(wanted):
            os.unlink(f"{folder}/{name}")
            del had[name]
        for name, body in wanted.items():
            if had.get(name) != zlib.crc32(body):
                os.makedirs(os.path.dirname(f"{folder}/{name}"), exist_ok=True)
                Path(folder, name).write_bytes(body)
                had[name] = zlib.crc32(body)
        return folder, sorted(wanted)

    def send_job(self, op):
        """Returns the job's id or None, the error, and whether it may have been sent."""
        options, how = dict(op["options"], request_id=op["rid"]), op["how"]
        removed = keys.expand(op.get("remove", []))
        if how == "http":
            headers = {"If-Match": op["if_match"]} if "if_match" in op else {}
            query = {name: "true" if value is True else value for name, value in options.items()}
            if op["kind"] == "restore":
                request = "POST", self.path(op, "/restore"), query | {"place": self.g.place}, None
            else:
                method, rest = ("PUT", "") if op["kind"] == "submit" else ("POST", "/merge")
                request = method, self.path(op, rest), query | {"remove": removed}, keys.text(op["add"])
            status, data, _ = ask(self.node(), *request, headers, timeout=self.limit())
            return json.loads(data)["job"] if status == 202 else None, said(data), status >= 0
        words = [op["kind"], self.full(op), "--detach"]
        if op["kind"] == "restore":
            words.append(self.g.place)
        else:
            folder, names = self.files(op)
            paths = [f"{folder}/{name}" for name in names] or ["/dev/null"]
            if how == "dataset":
                status, _, error = cli("load", self.name + op["kind"], *paths)
                if status != 0:
                    return None, "load: " + error, False
            words += {
                "files": paths,
                "dataset": ["--dataset", self.name + op["kind"]],
                "shared": ["--shared", folder + "/s/*"],
            }.get(how) or [
                *("--local", folder + "/{node}/*"),
                *("--nodes", ",".join(sorted({name.split("/")[0] for name in names}))),
            ]
        for name, value in options.items():
            flag = "--" + name.replace("_", "-")
            words.append(flag if value is True else f"{flag}={value}")
        if removed:
            Path(self.dir, "remove").write_bytes(keys.text(op["remove"]))
            words.append(f"--remove={self.dir}/remove")
        status, out, error = cli(*words, timeout=self.limit() if self.maybe(0.3) else 150)
        return out.decode().strip() if status == 0 else None, error, True

    def job(self, op):
        rng, options = self.rng, op["options"]
        op.update(rid=f"r{op['id']}", tries=[])
        seen = self.g.tags.get(op["table"])
        if self.maybe(0.12):
            options["keep"] = rng.choice([1, 2, 3, 5])
        if self.maybe(0.2):
            options["priority"] = rng.choice(["high", "low"])
        if self.maybe(0.08):
            options["max_shrink"] = rng.choice([0, 5])
        if op["kind"] != "merge" and self.maybe(0.7):
            options["discard_appended"] = True
        if op["kind"] != "merge" and self.maybe(0.1):
            options["from_scratch"] = True
        if seen and self.maybe(0.12):
            if op["how"] == "http" and self.maybe(0.5):
                op["if_match"] = seen
            else:
                options["if_version"] = rng.choice([0] + 5 * [int(seen[1:].split("-")[0])])
        job = None
        for _ in range(40):
            job, error, was_sent = self.send_job(op)
            if found := not job and re.search(r"job (\w{12}) with the .* has already committed", error):
                job = found[1]
            if job:
                break
            if REFUSAL.search(error):
                return note(op, end="unknown" if op["tries"] else "refused", error=error)
            if was_sent:
                op["tries"].append([now(), error])
            time.sleep(0.3)
        else:
            return note(op, end="unknown", error=error)
        op.update(job=job, accepted=now())
        if self.maybe(0.05):
            time.sleep(rng.random() * 0.08)
            op["cancel"] = ask(self.node(), "POST", f"/v1/jobs/{job}/cancel")[0]
        verdict, end = {}, now() + 200
        while verdict.get("state") not in ("committed", "failed", "cancelled"):
            if now() > end:
                return note(op, end="unknown", error=f"stuck: {verdict}", stuck=True)
            status, data, _ = ask(self.node(), "GET", f"/v1/jobs/{job}", {"wait": "2s"}, timeout=4)
            if status == 200:
                verdict = json.loads(data)
            elif status == 404:
                op["vanished"] = said(data)
                time.sleep(1)
        op.update(
            t1=now(), state=verdict["state"], version=verdict.get("version"), error=verdict.get("error")
        )
        for _ in range(4):
            status, data, _ = ask(self.node(), "GET", f"/v1/jobs/{job}/report", timeout=5)
            if status == 200:
                op["report"] = json.loads(data)
                op["report"]["per_node"] = [one["peak_memory_bytes"] for one in op["report"]["per_node"]]
                break
        JOBS.append(job)
        self.done.append(op)
        note(op, end="ok" if op["state"] == "committed" else "refused")

    def sorting(self, op):
        rng, options = self.rng, op["options"]
        if self.maybe(0.6 if self.g.mix == "outback" else 0.2):
            options["unique"] = True
        if self.maybe(0.15):
            options["part_size"] = rng.choice([30_000, 300_000])
        if self.maybe(0.25):
            options["mirror"] = rng.choice(["before-commit", "never"])
        if self.maybe(0.1):
            options["optimize"] = "cpu"
        if self.maybe(0.1):
            options["remove_prefix"] = self.prefix()
        if self.g.mix == "spread" and op["kind"] == "submit":
            options.update(
                from_scratch=True, discard_appended=True, keep=5, mirror=rng.choice(["never", "after-commit"])
            )
        if self.g.mix == "reuse" and self.maybe(
            0.96
        ):  # The same files, options and removals, night after night.
            if self.maybe(0.03):
                self.g.removals = rng.choice([{}, {"remove": [["hot", rng.randrange(99), 4]]}])
            op.update(how=self.g.how, options={"unique": True} if self.maybe(0.03) else {}, **self.g.removals)
            if op["kind"] == "merge" and self.maybe(0.9):
                self.g.night = self.g.night + op["add"]
        elif self.g.mix == "sift" and op["kind"] == "submit" and self.maybe(0.9):
            op.update(how="rewritten", options={})
        elif self.maybe(0.4 if op["kind"] == "merge" else 0.1):
            shape, seed, count = rng.choice(self.g.recent[-20:] + self.g.night)
            op["remove"] = [
                [shape, seed, min(count, 5 if op["how"] == "http" else rng.choice([3, 50, 1200]))]
            ]
            if shape in keys.ODD and op["how"] == "http":
                del op["remove"]
            elif op["kind"] == "merge" and op["how"] in ("http", "files") and self.maybe(0.4):
                op["add"] = []
        if op["kind"] == "submit" and self.maybe(0.85):
            op["options"][rng.choice(["keep_removed", "keep_removed", "undo_removals"])] = True
        self.job(op)

    def merge(self):
        how = self.rng.choice(["http"] * 4 + ["files", "files", "shared", "local", "dataset"])
        self.sorting(self.op("merge", add=self.recipes(), how=how, options={}))

    def submit(self, table=None):
        rng, night = self.rng, list(self.g.night)
        if self.maybe(0.8):
            night += self.recipes()
        if self.g.mix == "reuse":
            night = night[:5] if len(night) > 50 else night
        elif self.maybe(0.3) or len(night) > 24:
            shape, _, count = night.pop(
                rng.randrange(4 * (self.g.mix == "sift" and len(night) > 4), len(night))
            )
            if count == A.size:
                night.append([shape, rng.randrange(1 << 40), count])
        self.g.night = night
        if self.g.mix == "reuse":
            if self.maybe(0.06) or self.g.how == "rewritten":
                self.g.how = rng.choice(["files", "files", "shared", "local", "dataset"])
        elif self.maybe(0.2):
            self.g.how = rng.choice(["http", "files", "shared", "local", "rewritten", "rewritten", "dataset"])
        self.sorting(self.op("submit", table, add=night, how=self.g.how, options={}))

    def restore(self):
        options = (
            {"backup": self.rng.choice(self.g.backups[-4:])} if self.g.backups and self.maybe(0.3) else {}
        )
        self.job(
            self.op("restore", self.rng.choice("abbb"), how=self.rng.choice(["http", "cli"]), options=options)
        )

    def backup(self):
        options = {"keep": self.rng.choice([1, 3, 3, 6])}
        options |= {name: "true" for name in ("from_scratch", "verify") if self.maybe(0.1)}
        op = self.op("backup", "a", options=options)
        if got := self.once(op, "POST", self.path(op, "/backup"), options | {"place": self.g.place}):
            self.g.backups.append(got["backup"])
        note(op, got=got)

    def again(self):
        """Repeats a request that has its verdict."""
        recent = [one for one in self.done[-15:] if now() - one["t0"] < 400 and one["kind"] != "restore"]
        if not recent:
            return
        first = self.rng.choice(recent)
        op = self.op("again", first["table"], of=first["id"])
        got, error, _ = self.send_append(first, False) if first["kind"] == "append" else self.send_job(first)
        note(op, got=got, error=None if got else error, end="ok" if got or REFUSAL.search(error) else "error")

    def rollback(self):
        op = self.op("rollback", discard=self.maybe(0.5))
        op["to"] = self.rng.choice(self.g.versions.get(op["table"], [0])) if self.maybe(0.6) else 0
        if self.maybe(0.3):
            words = [op["to"]] * bool(op["to"]) + ["--discard-appended"] * op["discard"]
            got = self.command(op, "rollback", self.full(op), *words)
            return note(op, current=got and int(re.search(r"now at version (\d+)", got)[1]))
        query = {"version": op["to"]} if op["to"] else {}
        query |= {"discard_appended": "true"} if op["discard"] else {}
        got = self.once(op, "POST", self.path(op, "/rollback"), query)
        note(op, current=got and got["current"])

    def rm(self):
        op = self.op("rm")
        if self.maybe(0.3):
            self.command(op, "rm", self.full(op))
        elif self.maybe(0.4) and (tag := self.g.tags.get(op["table"])):
            op["if_match"] = tag
            self.once(op, "DELETE", self.path(op), headers={"If-Match": tag})
        else:
            self.once(op, "DELETE", self.path(op))
        note(op)
        if self.maybe(0.6):
            self.submit(op["table"])

    def take(self):
        if len(self.g.active) > 4:
            return self.lift()
        op = self.op("take", self.rng.choice("aaabv"), prefixes=[], keys=[])
        if self.maybe(0.5):
            op["prefixes"] = [self.prefix()]
        elif self.maybe(0.8):
            op["keys"] = [["hot", self.rng.randrange(1 << 40), 4]]
        else:
            op["keys"] = [["wide", self.g.night[0][1], 800]]
        body = {"prefixes": op["prefixes"], "keys": [key.decode() for key in keys.expand(op["keys"])]}
        got = self.once(op, "POST", self.path(op, "/takedowns"), body=json.dumps(body))
        if got:
            self.g.active.add((op["table"], int(got["id"])))
        note(op, number=got and int(got["id"]))

    def lift(self):
        if self.maybe(0.4) or not (active := sorted(self.g.active)):
            return self.takedowns()
        table, number = self.rng.choice(active)
        op = self.op("lift", table, number=number)
        if self.once(op, "POST", self.path(op, f"/takedowns/{number}/lift")) or op["status"] == 409:
            self.g.active.discard((table, number))
        note(op)

    def takedowns(self, table=None):
        op = self.op("takedowns", table or self.rng.choice("abbv"))
        got = self.once(op, "GET", self.path(op, "/takedowns"))
        if got:
            mine = [t for t in got["takedowns"] if op["table"] == "v" or not t["view"] or self.maybe(0.2)]
            self.g.active |= {(op["table"], int(t["id"])) for t in mine if t["state"] == "active"}
            op["of_view"] = [int(t["id"]) for t in got["takedowns"] if t["view"]]
            note(op, got="".join(one["state"][0] for one in got["takedowns"]))

    def view(self, remove=True):
        if remove:
            op = self.op("unview", "v")
            self.once(op, "DELETE", f"/v1/views/{self.full(op)}")
            note(op)
        op = self.op("view", "v", tables=self.rng.choice(["ab", "ab", "ba", "ba", "a"]))
        body = json.dumps({"tables": [self.g.name + one for one in op["tables"]]})
        self.once(op, "PUT", f"/v1/views/{self.full(op)}", body=body)
        note(op)
