"""Looks, depth first, for one order of a group's requests that respects real time, and in which every
answer is what the model gives."""

import collections
import itertools

from recorder import keys
from recorder.contents import Mask, content_of, diff_answer, forms_of, freeze
from recorder.model import DONE, JOBS, State, expected, holds, post_groups, steps


class Search:
    """A candidate is (state, progress of the open changes, the open reads that it has explained)."""

    def __init__(self, ops, complain, corrections):
        self.complain, self.events, self.tried = complain, [], 0
        by_id, events = {op["id"]: op for op in ops}, []
        bits = collections.Counter()
        for op in ops:
            kind = op["kind"]
            if op["end"] in ("unsent", "error") or kind in ("verify", "grant", "revoke", "use"):
                continue
            op["input"] = content_of(freeze(op.get("add", ())))
            if kind in (*JOBS, "append", "post"):
                op["bit"] = 1 << bits[kind in JOBS]
                bits[kind in JOBS] += 1 + (kind == "post")
            if kind == "post" and corrections:  # Of its own lines for one capture, the last counts.
                last = {
                    forms_of(line): line
                    for line in keys.expand(one for one in freeze(op["add"]) if one[0] in ("hot", "fixed"))
                }
                op["replaces"] = [(line, forms - {line}) for forms, line in last.items()]
            op["lines"] = keys.expand(op.get("remove") or (op["keys"] if kind == "take" else ()))
            prefixes = op.get("prefixes") or [op.get("options", {}).get("remove_prefix")]
            op["mask"] = Mask(op["lines"], [one.encode() for one in prefixes if one])
            op["first"] = by_id.get(op.get("of"))
            if kind == "unview":
                op["rivals"] = any(
                    o["kind"] == kind and o is not op and o["t0"] < op["t1"] and o["t1"] > op["t0"]
                    for o in ops
                )
            if kind == "read":
                op["query"] = (*op["q"].items(), ("short", op["via"] == "outback"))
            if op["end"] == "unknown":  # It may take effect for a minute more.
                op["t1"] += 1000 if op.get("stuck") else 60
                if kind in ("post", "delete"):  # or until a later one has, since they queue
                    later = [
                        o for o in ops if (o["kind"], o["table"], o["end"]) == ("post", op["table"], "ok")
                    ]
                    op["t1"] = min([op["t1"], *(o["t1"] for o in later if o["t0"] > op["ended"] + 3)])
            events += [(op["t0"], 0, op["id"]), (op["t1"], 1, op["id"])]
        changes, reads = {}, {}
        for when, is_end, number in sorted(events):
            op = by_id[number]
            op["is_read"] = (
                op["kind"] in ("read", "diff", "versions", "takedowns", "again") or op["end"] == "refused"
            )
            if not is_end and op["is_read"]:
                reads, op["states"] = reads | {number: op}, {}
            if not is_end and not op["is_read"]:
                changes = changes | {number: op}
            self.events.append((when, is_end, op, changes, reads))
            if is_end:
                changes, reads = (
                    {key: one for key, one in all_.items() if key != number} for all_ in (changes, reads)
                )
        self.search()

    def advance(self, start, window):
        """Returns the furthest (event, candidate, previous) that it reaches from `start`."""
        best, since, visited, stack = start, self.tried, set(), [(start[0], iter([start[1]]), start[2])]
        while stack and best[0] < len(self.events):
            at, rest, previous = stack[-1]
            self.is_spent |= self.tried - since > 150_000
            if (
                self.tried - since > 150_000
                or self.events[min(at, best[0])][0] < self.events[best[0]][2]["t0"] - window
            ):
                break
            if (one := next(rest, None)) is None:
                stack.pop()
            elif (at, one) not in visited:
                visited.add((at, one))
                self.tried += 1
                node = at, one, previous
                if at > best[0]:
                    best, since = node, self.tried
                if at < len(self.events):
                    _, is_end, *event = self.events[at]
                    stack.append((at + 1, (self.end if is_end else self.begin)(*event, *one), node))
        return best

    def search(self):
        """Where it is stuck it goes further back, and lets more requests of unknown outcome take effect."""
        self.guesses, self.is_spent, wrong = 0, False, 0
        best = self.advance((0, (State(), frozenset(), frozenset()), None), 1)
        while best[0] < len(self.events):
            at, (s, progress, seen), _ = best
            _, _, op, changes, _ = self.events[at]
            self.is_spent = False
            for window, more in (
                (1, 1),
                (1, 2),
                (8, 0),
                (8, 1),
                (1, 4),
                (8, 2),
                (60, 1),
                (8, 4),
                (60, 3),
                (0, 0),
            ):
                for one in changes.values() if window == 0 else ():
                    one["lenient"] = True  # Perhaps only a report is wrong, which `check_report` will say.
                start, self.guesses = best, s.guesses + more
                while start[2] and self.events[start[0]][0] >= op["t0"] - window:
                    start = start[2]
                if (further := self.advance(start, window))[0] > at:
                    best = further
                    break
            else:
                views = sorted({self.describe(op, one) for one in [s, *list(op.get("states", ()))[:5]]})
                others = [f"{o['id']}:{o['kind']}:{o['table']}:{o['end']}" for o in changes.values()]
                rule = (
                    "no order found, but the search was cut short" if self.is_spent else "no order explains"
                )
                self.complain(rule, op, f"model: {views} open: {others}")
                if not op["is_read"] or (wrong := wrong + 1) > 2:
                    break
                self.guesses = s.guesses
                best = self.advance((at, (s, progress, seen | {op["id"]}), None), 1)
        self.judged = f"{best[0] // 2} of {len(self.events) // 2}"

    @staticmethod
    def explains(op, s):
        if s not in op["states"]:
            op["states"][s] = holds(op, s)
        return op["states"][s]

    def begin(self, op, changes, reads, s, progress, seen):
        if op["is_read"] and self.explains(op, s):
            seen |= {op["id"]}
        if op["kind"] == "submit" and not op["is_read"]:
            active = getattr(s, op["table"]).dropping
            progress |= {(op["id"], (active, active))}
        yield s, progress, seen

    def successors(self, changes, s, progress):
        progress = dict(progress)
        todo = [op for number, op in changes.items() if progress.get(number) != DONE]
        # Nothing overtakes a job that was accepted before it began.
        first = {}
        for op in todo:
            if op["end"] == "ok" and "accepted" in op:
                first[op["table"]] = min(first.get(op["table"], 1e9), op["accepted"])
        posts = []
        for op in todo:
            is_behind = op["t0"] > first.get(op["table"], 1e9)
            if op["kind"] in ("append", "post") and op["id"] not in progress:
                posts += [op] * (not is_behind and (op["end"] == "ok" or s.guesses < self.guesses))
                continue
            for after, at in steps(op, s, progress.get(op["id"])):
                if is_behind and at == DONE and op["kind"] in (*JOBS, "delete"):
                    continue
                if op["end"] == "unknown" and s.guesses >= self.guesses:
                    continue
                if op["end"] == "unknown" and at == DONE:
                    after = after._replace(guesses=s.guesses + 1)
                new = progress | {op["id"]: at}
                for other in todo:
                    if other["kind"] == "submit" and new[other["id"]] != DONE:
                        (always, ever), active = new[other["id"]], getattr(after, other["table"]).dropping
                        new[other["id"]] = always & active, ever | active
                yield after, frozenset(item for item in new.items() if item[1] is not None)
        for after, chosen in post_groups(sorted(posts, key=lambda op: (op["table"], op["kind"])), s):
            if any(op["end"] == "unknown" for op in chosen):
                after = after._replace(guesses=s.guesses + 1)
            yield (
                after,
                frozenset(
                    (progress | {op["id"]: "added" if op.get("replaces") else DONE for op in chosen}).items()
                ),
            )

    def end(self, op, changes, reads, *first):
        """Yields the candidates in which the request has had its effect, the fewest steps first."""
        number, queue, visited, has_any = op["id"], collections.deque([first]), {first}, False

        def closed(s, progress, seen):
            return s, frozenset(one for one in progress if one[0] != number), seen - {number}

        while queue and len(visited) < 50_000:
            s, progress, seen = queue.popleft()
            is_done = number in seen if op["is_read"] else (number, DONE) in progress
            if is_done or op["end"] == "unknown":
                has_any = True
                yield closed(s, progress, seen)
                if is_done:
                    continue
            for after, made in self.successors(changes, s, progress):
                self.tried += 1
                new = after, made, seen | {key for key, one in reads.items() if self.explains(one, after)}
                if new not in visited:
                    visited.add(new)
                    queue.append(new)
        if not has_any and op["is_read"] and self.is_two_looks(op, op["states"]):
            op["two_looks"] = True
            yield closed(*first)

    @staticmethod
    def is_two_looks(op, states):
        """The two sides of a diff are opened at two moments."""
        if op["kind"] != "diff" or op["status"] == 404:
            return False
        sides = [
            {
                (one.content, table.masks)
                for s in states
                for table in [getattr(s, name)]
                if (one := table.find(at))
            }
            for name, at in ((op["table"], op["old"]), (op["other"], op["new"]))
        ]
        return any(diff_answer(a, b, x | y) == op["got"] for (a, x), (b, y) in itertools.product(*sides))

    @staticmethod
    def describe(op, s):
        table = getattr(s, op["table"])
        wanted = expected(op, s) if op["kind"] in ("read", "diff") else ""
        versions = [
            f"{one.number}{'a' * one.is_append}:{one.content.count}" for one in table.versions if one.sure
        ]
        active = [one[0] for one in table.active]
        return f"{versions} keep {table.keep} takedowns {active}/{table.takedowns} {wanted}"
