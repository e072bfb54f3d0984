"""The requests that read, and those that make and use tokens."""

import json
import re
import shutil
import subprocess
from pathlib import Path

from cases.rig.basics import ROOT

from sorted_keys import without_takedown_lines

from recorder import keys
from recorder.actor import REFUSAL, Actor
from recorder.cluster import READER, C, ask, cli, said
from recorder.history import STOP, digest, note, now


class Reader(Actor):
    def get(self, op, path, query=(), remember=True):
        """Asks again with If-None-Match at times. A 304 is recorded as the earlier body."""
        op.setdefault("node", self.node())
        name = path + str(query)
        tag, old = self.tags.get(name, (None, None)) if remember and self.maybe(0.3) else (None, None)
        status, data, fields = ask(
            op["node"], "GET", path, query, None, tag and {"If-None-Match": tag}, READER, self.patience
        )
        op.update(status=status, t1=now(), end="ok" if status in (200, 304, 404) else "error")
        if status not in (200, 304):
            op["error"] = said(data)
            return None
        data = without_takedown_lines(data) if op["kind"] == "diff" else data
        op.update(etag=fields.get("ETag"), got=old if status == 304 else digest(data))
        if remember:
            self.tags[name] = op["etag"], op["got"]
        return data

    @property
    def patience(self):
        return 70 if self.number % 3 == 0 else 3  # some wait for a paused node, which may then be stale

    def read(self, table=None, whole=False, node=None, at=None):
        rng = self.rng
        op = self.op("read", table or rng.choice("aaabvv"), at=at or 0, via="keys", q={})
        if node is not None:
            op["node"] = node
        if not whole and op["table"] != "v" and self.maybe(0.15):
            op["at"] = rng.choice(self.g.versions.get(op["table"], [1]))
        name = self.full(op) + (f"@{op['at']}" if op["at"] else "")
        host = rng.choice(keys.HOT) if self.maybe(0.8) else rng.randrange(keys.HOSTS)
        page, pick = rng.randrange(2), rng.random()
        if whole or pick < 0.015:
            pass
        elif pick < 0.4:
            op["q"] = {"prefix": keys.urlkey(host, page) + " "}
        elif pick < 0.5:
            op["q"] = {"prefix": rng.choice([self.prefix(), f"org,h{host:03d})/z"])}
        elif pick < 0.6:
            op["q"] = {"from": self.prefix(), "limit": rng.choice([1, 7, 300])}
        elif pick < 0.65:
            op["q"] = {"from": keys.urlkey(host, page) + " 2018", "to": keys.urlkey(host + 1, 3)}
        else:
            op.update(via=rng.choice(["cdx", "cdx", "outback"]), q={"prefix": keys.urlkey(host, page) + " "})
            query = {"url": keys.url(host, page)}
            if op["via"] == "cdx" and self.maybe(0.2):
                query["matchType"], op["q"]["prefix"] = "prefix", keys.urlkey(host, page)
            if self.maybe(0.4):
                query["limit"] = op["q"]["limit"] = rng.choice([1, 9] + [-1, -9] * (op["via"] == "cdx"))
            if query.get("limit", 1) > 0 and self.maybe(0.3):
                query["sort"] = op["q"]["sort"] = "reverse"
            if op["via"] == "outback":
                self.get(op, f"/outback/{name}", query | {"fl": "urlkey,timestamp"})
            else:
                self.get(op, f"/v1/tables/{name}/cdx", query)
            return note(op)
        if not whole and "limit" not in op["q"] and self.maybe(0.02 if op["q"] else 0.3):
            status, out, error = cli("cat", name, *(f"--{key}={value}" for key, value in op["q"].items()))
            return self.printed(op, status, out, error)
        self.get(op, f"/v1/tables/{name}/keys", op["q"])
        if op.get("etag") and not op["at"]:
            self.g.tags[op["table"]] = op["etag"]
        note(op)

    def printed(self, op, status, out, error):
        status = 200 if status == 0 else 404 if re.search("no table named|has no version", error) else 0
        out = without_takedown_lines(out) if op["kind"] == "diff" else out
        note(op, node="cli", status=status, got=digest(out), error=error, end="ok" if status else "error")

    def dawdle(self):
        """A `cat` whose output waits while its version is replaced."""
        op = self.op("read", self.rng.choice("abv"), at=0, via="slow", q={})
        cat = subprocess.Popen(C.argv("cat", self.full(op)), stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        STOP.wait(self.rng.choice([3, 10, 45]))
        out, error = cat.communicate(timeout=150)
        self.printed(op, cat.returncode, out, error.decode())

    def export(self):
        op = self.op("read", self.rng.choice("abv"), at=0, via="export", q={})
        folder = f"{ROOT}/in/out/e{op['id']}"
        words = ["--shared"] * self.maybe(0.6) + ["--parts", 3] * self.maybe(0.4)
        status, _, error = cli("export", self.full(op), folder, *words)
        op.update(t1=now(), words=words)
        out = b"".join(path.read_bytes() for path in sorted(Path(folder).glob("[!_.]*")))
        shutil.rmtree(folder, ignore_errors=True)
        self.printed(op, status, out, error)

    def diff(self):
        op = self.op("diff")
        known = self.g.versions.get(op["table"], [1])
        op.update(old=self.rng.choice(known), new=self.rng.choice(known + [0, 0]), other=op["table"])
        if self.maybe(0.15):
            op["other"] = self.rng.choice("ab")
            op["new"] = self.rng.choice(self.g.versions.get(op["other"], [1]))
            names = f"{self.full(op)}@{op['old']}", f"{self.g.name}{op['other']}@{op['new']}"
            return self.printed(op, *cli("diff", *names))
        self.get(
            op, self.path(op, "/changes"), {"from": op["old"]} | ({"to": op["new"]} if op["new"] else {})
        )
        note(op)

    def versions(self, table=None):
        op = self.op("versions", table)
        if data := self.get(op, self.path(op, "/versions"), remember=False):
            got = json.loads(data)
            listed = [[one["version"], one["keys"], one["bytes"], one["job"]] for one in got["versions"]]
            op.update(current=got["current"], keep=got["keep"], got=listed)
            self.g.versions[op["table"]] = [one[0] for one in listed]
        note(op)

    def parts(self):
        op = self.op("read", via="parts", q={})
        op["at"] = self.rng.choice(self.g.versions.get(op["table"], [1]))
        status, data, fields = ask(self.node(), "GET", self.path(op, f"@{op['at']}"), timeout=3)
        if status != 200 or len(parts := json.loads(data)["parts"]) > 40:
            return
        out = []
        for part in parts:
            status, data, more = ask(
                self.node(), "GET", self.path(op, f"@{op['at']}/parts/{part['part']}"), timeout=3
            )
            if status != 200 or more["ETag"] != fields["ETag"]:
                return
            out.append(data)
        sizes = [[part["keys"], part["bytes"], len(data)] for part, data in zip(parts, out)]
        note(
            op, node="any", status=200, end="ok", etag=fields["ETag"], got=digest(b"".join(out)), sizes=sizes
        )

    def verify(self, table=None, at=0):
        op = self.op("verify", table)
        status, out, error = cli("verify", self.full(op) + (f"@{at}" if at else ""))
        note(
            op,
            node="cli",
            status=status,
            error=error,
            end="error" if status and not REFUSAL.search(error) else "ok",
        )

    def tokens(self):
        """Makes a token, has others use it everywhere, and revokes it."""
        op = self.op("grant", "a", allow=self.rng.choice(["read", "append", "write"]))
        body = {"allow": op["allow"], "name": f"t{op['id']}", "tables": [self.full(op)]}
        got = self.once(op, "POST", "/v1/tokens", body=json.dumps(body))
        note(op)
        if got:
            self.g.tokens = self.g.tokens[-3:] + [(op["id"], got["token"])]
            STOP.wait(self.rng.random() * 3)
            end = self.op("revoke", of=op["id"])
            self.once(end, "DELETE", f"/v1/tokens/t{op['id']}")
            note(end)

    def use(self):
        if self.g.tokens:
            of, token = self.rng.choice(self.g.tokens)
            op = self.op(
                "use", of=of, node=self.node(), what=self.rng.choice(["/keys", "/keys", "/takedowns"])
            )
            query = {"limit": 1} if op["what"] == "/keys" else ()
            status = ask(
                op["node"], "GET", self.path(op, op["what"]), query, token=token, timeout=self.patience
            )[0]
            note(op, status=status, end="ok")
