"""The documented behaviour of a group: tables a and b, the view v, and the backups of a."""

import functools
import itertools
import re
from typing import Any, NamedTuple

from recorder.contents import (
    EMPTY,
    Content,
    Marks,
    Mask,
    answer,
    diff_answer,
    forms_of,
    has,
    marks_after,
    minus,
    plus,
    prefix_sum,
    unmarked,
)


def hashed_once(cls):
    once = functools.cached_property(tuple.__hash__)
    return type(cls.__name__, (cls,), {"hash": once, "__hash__": lambda self: self.hash})


@hashed_once
class Version(NamedTuple):
    number: int
    content: Content
    job: Any
    is_append: bool
    replaced: int
    appended: int  # a bit for each append whose lines it has
    lineage: int  # a bit for each job that it follows from
    restored: tuple = (0, 0)  # the backup that it follows from, if that has appended lines, and their bits
    sure: bool = True  # or it may have been dropped
    row: int = 0  # its own number, or if an append or a delete made it, that of the job's version before
    marks: Marks = Marks()
    taken: int = 0  # how many keys the last submit left out for takedowns

    @property
    def guarded(self):
        return self.appended | self.restored[1]

    def may_follow(self, restored):
        """Whether it has the appended lines of that backup, or is of a later one."""
        return not restored[1] & ~self.guarded or self.restored[0] >= restored[0]

    def lacks_lines_of(self, other):
        return other.appended & ~self.appended or not self.may_follow(other.restored)


class Takedown(NamedTuple):
    mask: Mask
    origin: int  # the request that first added it
    of_view: bool = False  # it is lifted under the view's name
    drops: bool = True  # a submit leaves its keys out


def within_keep(versions, keep):
    """For each version, whether --keep holds it."""
    rows = [one.row for one in versions[::-1]]
    kept, appended, spare, found = list(dict.fromkeys(rows))[:keep], set(), keep - 1, []
    for one, row in zip(versions[::-1], rows):
        is_earlier_row = one.number != row and row in appended
        found.append(row in kept and (not is_earlier_row or spare > 0))
        spare -= found[-1] and is_earlier_row
        appended |= {row} if one.number != row else set()
    return found[::-1]


@hashed_once
class Table(NamedTuple):
    versions: tuple = ()  # in the order in which they were last current
    last: int = 0
    keep: int = 2
    takedowns: int = 0
    active: tuple = ()  # (id, takedown)
    of_view: frozenset = frozenset()  # the ids of those that came by the view, lifted ones too
    upset: tuple = (-1, -1)  # the latest start and end of a rollback or removal
    removed: tuple = (-1, -1)

    @property
    def current(self):
        return self.versions[-1] if self.versions else NO_VERSION

    @property
    def masks(self):
        return frozenset(one.mask for _, one in self.active)

    @property
    def dropping(self):
        return frozenset((number, one.mask) for number, one in self.active if one.drops)

    def find(self, number):
        return next((one for one in self.versions[::-1] if number in (0, one.number)), None)

    def hide(self, takedown):
        number = self.takedowns + 1
        return self._replace(takedowns=number, active=(*self.active, (number, takedown)))

    def commit(self, content, job, appended, bit, is_append=False, keep=None, restored=None, **fields):
        old, versions = self.current, self.versions
        new = Version(
            self.last + 1,
            content,
            job,
            is_append,
            old.number,
            appended,
            old.lineage | bit,
            restored or old.restored,
            **dict(row=old.row, marks=old.marks, taken=old.taken) | fields,
        )
        if is_append and old.is_append:
            versions = versions[:-1]
        return self._replace(versions=(*versions, new), last=self.last + 1, keep=keep or self.keep).trimmed()

    def trimmed(self):
        kept, doubtful, certain = [], 0, [one for one in self.versions if one.sure]
        held = set(itertools.compress(certain, within_keep(certain, self.keep)))
        for one in self.versions[::-1]:
            sure = one in held
            doubtful += not sure
            if sure or doubtful <= 8:  # "a mirrored version stays until a later one is mirrored"
                kept.append(one if sure == one.sure else one._replace(sure=False))
        return self._replace(versions=tuple(kept[::-1]))


NO_VERSION = Version(0, EMPTY, None, False, 0, 0, 0)


@hashed_once
class State(NamedTuple):
    a: Table = Table()
    b: Table = Table()
    v: Table = Table()
    view: str = ""
    backups: tuple = ()  # (number, version, keep, takedowns)
    guesses: int = 0  # requests of unknown outcome that have taken effect

    def put(self, op, table):
        return self._replace(**{op["table"]: table})

    def spread(self):
        """A takedown on a view is one on each of its tables."""
        tables = {name: getattr(self, name) for name in self.view + "v"}
        for name, (number, takedown) in itertools.product(self.view, self.v.active):
            if all(one != takedown for _, one in tables[name].active):
                table = tables[name].hide(takedown)
                tables[name] = table._replace(of_view=table.of_view | {table.takedowns})
                tables["v"] = tables["v"]._replace(of_view=tables["v"].of_view | {number})
        return self._replace(**tables)


DONE = "done"
REMOVAL_OPTIONS = {"keep_removed", "undo_removals"}
JOBS = ("submit", "merge", "restore")


def is_tag_of(tag, version):
    number, job = tag.strip('"').split("-")[:2]
    return int(number) == version.number and version.job in (None, job)


def breaks_shrink(op, old, new, taken=0):
    most, kept = op["options"].get("max_shrink"), old - max(0, taken)
    return new < old and (new == 0 or most is not None and new < kept and 100 * (kept - new) > most * kept)


def expected(op, s):
    """What a read must give in this state: (digest or None, whether 404 is right)."""
    table = getattr(s, op["table"])
    if op["kind"] == "diff":
        other = getattr(s, op["other"])
        old, new = table.find(op["old"]), other.find(op["new"])
        if not old or not new:
            return None, True
        if op["status"] == 404 or op.get("etag") and int(op["etag"][1:].split("-")[0]) != new.number:
            return None, not (old.sure and new.sure)
        return diff_answer(old.content, new.content, table.masks | other.masks), False
    if op["table"] == "v":
        members = [getattr(s, name) for name in s.view]
        if not members or not all(one.versions for one in members):
            return None, True
        masks = table.masks.union(*(one.masks for one in members))
        return answer(tuple(one.current.content for one in members), masks, op["query"]), False
    if not (version := table.find(op["at"])):
        return None, True
    if op["status"] == 404 or op.get("etag") and not is_tag_of(op["etag"], version):
        return None, not version.sure
    return answer((version.content,), table.masks, op["query"]), False


def chosen_backup(op, s):
    return [one for one in s.backups if op["options"].get("backup") in (None, one[0])][-1:]


def is_guarded(op, old, backup):
    """Whether a submit, or the restore of that backup, would drop appended lines unasked."""
    is_kept = backup and (backup[0] >= old.restored[0] or not old.restored[1] & ~backup[1].guarded)
    return bool(old.appended or old.restored[1] and not is_kept) and not op["options"].get("discard_appended")


def holds(op, s):
    """For requests that change nothing: whether this state explains the answer."""
    kind, table = op["kind"], getattr(s, op["table"])
    current, error = table.current, op.get("error") or ""
    if kind in ("read", "diff"):
        wanted, may_lack = expected(op, s)
        return may_lack if op["status"] == 404 else wanted == op["got"]
    if kind == "versions":
        if op["status"] == 404:
            return not table.versions
        listed = {number: rest for number, *rest in op["got"]}
        shown = [one for one in table.versions if one.number in listed]
        beyond = [one for one, is_held in zip(shown, within_keep(shown, table.keep)) if not is_held]
        if len(beyond) > 1:  # only "a mirrored version stays until a later one is mirrored"
            return False
        return (
            (op["current"], op["keep"]) == (current.number, table.keep)
            and all(
                listed.pop(one.number, None) in ([one.content.count, one.content.bytes, one.job or job], None)
                and (job or not one.sure)
                for one in table.versions
                for job in [listed.get(one.number, [None])[-1]]
            )
            and not listed
        )
    if kind == "takedowns":
        active = {number for number, _ in table.active}
        states = "".join("la"[at + 1 in active] for at in range(table.takedowns))
        return op["got"] == states and set(op.get("of_view", table.of_view)) == table.of_view
    if kind == "again":
        first = op["first"]
        if first["kind"] == "append":
            return bool(op["got"]) == bool(current.appended & first["bit"])
        return (
            "too long ago" in error
            or first["end"] != "ok"
            or bool(op["got"]) == bool(current.lineage & first["bit"])
        )
    # A refusal.
    if found := re.search(r"is at version (\d+), but|exists already, at version (\d+)", error):
        return current.number == int(found[1] or found[2]) != op["options"]["if_version"]
    if found := re.search(r"there is no table (?:named )?g\d+(.)", error):
        return not getattr(s, found[1]).versions and not (found[1] == "v" and s.view)
    if "does not hold" in error:
        found = re.search(r'ETag is \\?"([-\w]+)', error)
        return (
            is_tag_of(found[1], current) and found[1] != op["if_match"].strip('"')
            if found
            else not table.versions
        )
    if "has appended lines" in error:
        return any(
            is_guarded(op, current, backup)
            for backup in (chosen_backup(op, s) if kind == "restore" else [None])
        )
    if "was added to a view" in error:
        return op["table"] != "v" and op["number"] in table.of_view
    if "was removed after" in error:
        return table.removed[1] > op["t0"]
    if "was rolled back" in error:
        return table.upset[1] > op["t0"]
    if found := re.search(r"from (\d+) keys to (\d+)( apart)?", error):
        taken = current.content.count - int(found[1])
        return (taken > 0 if found[3] else taken == 0) and breaks_shrink(op, int(found[1]), int(found[2]))
    if "was lifted just as" in error:
        return int(re.findall(r"takedown (\d+)", error)[0]) not in dict(table.active)
    if "would bring back" in error:
        given = minus(op["input"], op["mask"])
        return unmarked(given, current.marks) is not given and not REMOVAL_OPTIONS & op["options"].keys()
    if "while the input was being sent" in error:
        return current.marks != Marks() and "undo_removals" not in op["options"]
    if "repeated lines" in error:
        return current.content.unique is not current.content
    if kind == "rollback":
        target = table.find(op["to"] or current.replaced or -1)
        if "lacks lines" in error:
            return target and target.lacks_lines_of(current) and not op["discard"]
        return not target or not target.sure
    if "view named" in error:
        return bool(s.view) == (kind == "view") and s.view != op.get("tables")
    if "has no backup" in error or "no such backup" in error:
        return not any(op["options"].get("backup") in (None, one[0]) for one in s.backups)
    op["unexplained"] = not (op.get("state") == "cancelled" and "cancel" in op)
    return True


def job_steps(op, s, at):
    table, options, kind = getattr(s, op["table"]), op["options"], op["kind"]
    old, keep, backup, restored = (
        table.current,
        options.get("keep"),
        None,
        None if kind == "merge" else (0, 0),
    )
    if kind == "restore":
        if (
            at is None
        ):  # It reads the backups, and then the table's takedowns. Its commit adds the missing ones.
            for backup in chosen_backup(op, s):
                yield s, (backup, s.backups[-1][3], False)
            return
        if op["tries"]:
            yield s, None
        if not at[2]:
            own, missing = list(table.active), []
            for one in at[1]:
                same = next((item for item in own if item[1].mask is one.mask), None)
                own.remove(same) if same else missing.append(one)
            missing += [item[1] for item in table.active if item not in own]  # should they be lifted
            yield s, (at[0], tuple(one._replace(of_view=False) for one in missing), True)
            return
        backup, in_force = at[0], {one.origin for _, one in table.active}
        table = functools.reduce(Table.hide, [one for one in at[1] if one.origin not in in_force], table)
        keep = keep or (None if old.number else backup[2])
        restored = (backup[0], backup[1].guarded) if backup[1].guarded else restored
    if op.get("version") not in (None, table.last + 1):
        return
    if (
        options.get("if_version") not in (None, old.number)
        or "if_match" in op
        and not is_tag_of(op["if_match"], old)
    ):
        return
    accepted = op.get("accepted", 1e9)
    if options.get("if_version") and table.removed[0] > accepted:
        return
    if kind == "merge" and (not old.number or table.upset[0] > accepted):
        return
    if kind != "merge" and is_guarded(op, old, backup):
        return
    given = (
        backup[1].content
        if kind == "restore"
        else plus(old.content, op["input"])
        if kind == "merge"
        else op["input"]
    )
    left = [minus(given, op["mask"])]
    if kind == "submit":  # It drops what was taken down all the while, and may drop what was for some of it.
        left = [functools.reduce(minus, [mask for _, mask in at[0]], left[0])]
        for _, mask in at[1] - at[0]:
            left = list({*left, *(minus(one, mask) for one in left)})
    marks = (
        backup[1].marks
        if kind == "restore"
        else marks_after(old.marks, op["input"], op["mask"])
        if kind == "merge"
        else Marks()
        if "undo_removals" in options
        else old.marks
    )
    unlisted = minus(given, op["mask"]).count
    taken = {one: old.taken if kind == "merge" else unlisted - one.count for one in left}
    if kind == "submit":
        taken = {
            unmarked(one, marks): count
            for one, count in taken.items()
            if "keep_removed" in options or unmarked(one, marks) is one
        }
    results = [(one, one.unique if options.get("unique") else one) for one in taken]
    if r := op.get("report"):
        reported = r["keys"], r["output_bytes"], r["distinguishing_prefix_sum"]
        fitting = [
            (a, b)
            for a, b in results
            if b.count == r["keys"] and (b.count, b.bytes, prefix_sum(a)) == reported
        ]
        results = fitting or results * ("lenient" in op)
    for before_unique, content in results:
        count = taken[before_unique]
        fields = dict(keep=keep, restored=restored, row=table.last + 1, marks=marks, taken=count)
        if not breaks_shrink(op, old.content.count, content.count, count - old.taken):
            op.setdefault("outcomes", set()).add((old, given, before_unique, content))
            appended = old.appended if kind == "merge" else 0
            yield (
                s.put(
                    op,
                    table.commit(content, op.get("job"), appended, op["bit"], **fields),
                ),
                DONE,
            )


def steps(op, s, at):
    """Yields (state, progress) for each step that the request may take next."""
    kind, table = op["kind"], getattr(s, op["table"])
    old, upset = table.current, tuple(map(max, table.upset, (op["t0"], op["t1"])))
    if kind in JOBS:
        yield from job_steps(op, s, at)
    elif kind == "delete":
        found = {one for line in op["lines"] for one in forms_of(line) if has(old.content, one)}
        if old.number and op.get("count") in (None, len(found)):
            marks = marks_after(old.marks, EMPTY, Mask(found))
            yield (
                s.put(op, table.commit(minus(old.content, Mask(found)), None, old.appended, 0, marks=marks))
                if found
                else s,
                DONE,
            )
    elif (
        kind == "post"
    ):  # Its lines have been added. A merge that counts as an append removes those that they replace.
        stale = {
            one
            for line, forms in op["replaces"]
            if has(old.content, line)
            for one in forms
            if has(old.content, one)
        }
        content, appended = minus(old.content, Mask(stale)), old.appended | op["bit"] << 1
        yield s.put(op, table.commit(content, None, appended, 0, True)) if stale else s, DONE
    elif kind == "rollback":
        target = table.find(op["to"] or old.replaced or -1)
        if target and (op["discard"] or not target.lacks_lines_of(old)):
            versions = (*(one for one in table.versions if one is not target), target._replace(sure=True))
            yield (
                s if target is old else s.put(op, table._replace(versions=versions, upset=upset).trimmed()),
                DONE,
            )
    elif kind == "rm":
        if old.number and ("if_match" not in op or is_tag_of(op["if_match"], old)):
            removed = tuple(map(max, table.removed, (op["t0"], op["t1"])))
            yield s.put(op, table._replace(versions=(), keep=2, upset=upset, removed=removed)), DONE
    elif kind == "take":
        if op.get("number") in (None, table.takedowns + 1):
            of_view = op["table"] == "v"
            yield s.put(op, table.hide(Takedown(op["mask"], op["id"], of_view, not of_view))).spread(), DONE
    elif kind == "lift":
        if op["number"] <= table.takedowns and (op["table"] == "v" or op["number"] not in table.of_view):
            lifted, tables = dict(table.active).get(op["number"]), {}
            for name in "abv" if op["table"] == "v" else op["table"]:
                one = getattr(s, name)
                active = [
                    item
                    for item in one.active
                    if (item[1] != lifted if op["table"] == "v" else item[0] != op["number"])
                ]
                tables[name] = one._replace(active=tuple(active))
            yield s._replace(**tables), DONE
    elif kind == "view":
        if s.view == op["tables"] or not s.view and all(getattr(s, name).versions for name in op["tables"]):
            yield s._replace(view=op["tables"]).spread(), DONE
    elif kind == "unview":  # It looks the view up, and removes it unless another has.
        if s.view and not at:
            yield s, True
        if at:
            yield s._replace(view=""), DONE
            if op.get("rivals"):
                yield s, DONE
    elif kind == "backup":  # It opens a version, reads the settings, and then the takedowns.
        got = op.get("got")
        if at is None:
            mine = [old.number, old.content.count, old.content.bytes]
            if old.number and (not got or [got["version"], got["keys"], got["bytes"]] == mine):
                yield s, (old, table.keep, False)
        elif not at[2]:
            if table.versions and at[1] != table.keep:
                yield s, (at[0], table.keep, False)
            number = s.backups[-1][0] + 1 if s.backups else 1
            if not got or got["backup"] == number:
                kept = s.backups[:-1] if s.backups and s.backups[-1][1] == at[0] else s.backups
                new = number, at[0], at[1], tuple(one for _, one in table.active)
                yield s._replace(backups=(*kept, new)[-op["options"]["keep"] :]), DONE


def post_groups(posts, s):
    """Yields (state, posts) for each set of appends that may be committed together next."""
    for (name, kind), same in itertools.groupby(posts, lambda op: (op["table"], op["kind"])):
        table, same = getattr(s, name), list(same)
        old = table.current
        if kind == "post" and old.content.unique is not old.content:
            continue
        free = [op for op in same if op.get("version") in (None, table.last + 1)]
        for size in range(1, len(free) + 1):
            for chosen in itertools.combinations(free, size):
                content = functools.reduce(plus, [op["input"] for op in chosen], old.content)
                appended = functools.reduce(int.__or__, [op["bit"] for op in chosen], old.appended)
                content = content.unique if kind == "post" else content
                marks = old.marks
                for op in chosen:
                    marks = marks_after(marks, op["input"], Mask(()))
                after = table.commit(content, None, appended, 0, True, marks=marks)
                yield s._replace(**{name: after}), chosen
