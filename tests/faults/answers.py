"""What a recorded command asked for, and what it told its user."""

import re

from .record import Event

VERDICTS = ("committed", "failed", "cancelled")
VERDICT_PHRASES = {
    "failed and committed nothing": "failed",
    "had already failed": "failed",
    "was cancelled; nothing was committed": "cancelled",
    "is cancelled": "cancelled",
    "has already committed": "committed",
}


def options(event: Event, name: str) -> list[str]:
    words = event["words"]
    return [words[at + 1] for at, word in enumerate(words) if word == name]


def option(event: Event, name: str) -> str | None:
    return next(iter(options(event, name)), None)


def number_option(event: Event, name: str) -> int | None:
    return next(map(int, options(event, name)), None)


def is_merge(event: Event) -> bool:
    return event["words"][0] == "merge"


def request_of(submit: Event) -> tuple[object, ...]:
    """All that makes two requests the same. Reports and lists of keys get a new file each time."""
    files = {"--report", "--detach", *options(submit, "--report"), *options(submit, "--remove")}
    return [word for word in submit["words"] if word not in files], submit["removed"]


def show(event: Event) -> str:
    words = " ".join(word for word in event["words"] if "/" not in word)
    words = words.encode(errors="backslashreplace").decode()  # a bound may be any bytes
    job = f" as job {event['job']}" if event["kind"] == "submit" else ""
    return f"`{words}`{job} at {event['end']:.3f} (exit {event['code']}: {event['errors'].strip()[-300:]!r})"


def verdict_of(event: Event) -> str | None:
    """What a command told its user about its job. "refused" says only that it did not commit."""
    for phrase, verdict in VERDICT_PHRASES.items():
        if phrase in event["errors"]:
            return verdict
    if event["kind"] in ("submit", "wait") and event["code"] == 0 and "--detach" not in event["words"]:
        return "committed"
    state = event.get("json", {}).get("state")
    if event["kind"] == "submit" and state == "failed":
        return "refused"
    return state if state in VERDICTS else None


def found_no_table(event: Event) -> bool:
    return event["code"] == 1 and "there is no table named" in event["errors"]


def found_no_version(event: Event) -> bool:
    words = r"has no version|no version of \S+ before|replaced, is no longer kept"
    return event["code"] == 1 and bool(re.search(words, event["errors"]))
