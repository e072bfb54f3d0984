"""A user who uploads over HTTP, and often breaks off where only HTTP can tell that more was to come."""

import contextlib
import gzip
import http.client
import json
import time
from random import Random

from .client import Client
from .inputs import Recipe, as_text, make_keys
from .load import Load
from .other_reads import connect
from .record import PROGRESS_LIMIT_S, await_true
from .scenarios import expect

UPLOADED = "uploaded"
PIECES = 16


def put(client: Client, recipe: Recipe, verb: str, request: str, dice: Random, pieces_sent: int) -> str:
    """Returns the job, if it was told of one."""
    bed, keys = client.bed, make_keys(recipe)
    pieces = [as_text(keys[turn::PIECES]) for turn in range(PIECES)]
    pieces = [gzip.compress(piece, 0) for piece in pieces] if dice.random() < 0.3 else pieces
    connection, headers = connect(bed, dice.choice(bed.nodes), PROGRESS_LIMIT_S / 4)
    if chunked := dice.random() < 0.5:
        pieces = [b"%x\r\n%s\r\n" % (len(piece), piece) for piece in pieces]
        pieces[-1] += b"0\r\n\r\n"
    headers |= {"Transfer-Encoding": "chunked"} if chunked else {"Content-Length": str(sum(map(len, pieces)))}
    method, path = ("POST", "/merge") if verb == "merge" else ("PUT", "")
    job, errors = "", "it was broken off"
    try:
        connection.request(method, f"/v1/tables/{UPLOADED}{path}?request_id={request}", headers=headers)
        for piece in pieces[:pieces_sent]:
            connection.send(piece)
            time.sleep(dice.uniform(0, 0.08))
        if pieces_sent == PIECES:
            answer = json.loads((response := connection.getresponse()).read())
            job, errors = answer.get("job", ""), answer.get("error", "")
            expect(response.status in (202, 503), f"a sound upload got {response.status}: {errors}")
        elif dice.random() < 0.5:
            # A proper end of TLS, as a client gives whose own input has failed.
            connection.sock.settimeout(1)
            with contextlib.suppress(OSError):
                connection.sock.unwrap()
    except (OSError, http.client.HTTPException) as error:
        errors = repr(error)
    connection.close()
    bed.record.add("upload", request=request, pieces=pieces_sent, errors=errors)
    return str(job)


def upload_once(client: Client, dice: Random, may_merge: bool) -> bool:
    """Whether it committed. The checker knows of no job that was broken off, so none may show."""
    bed, recipe = client.bed, (dice.choice(("url", "tail", "cdx")), dice.getrandbits(48), 3 << 20)
    verb, request = "merge" if may_merge and dice.random() < 0.3 else "submit", f"h{recipe[1]}"
    start, jobs = bed.record.now(), []
    if dice.random() < 0.6:
        put(client, recipe, verb, request, dice, dice.randrange(4, PIECES))
        bed.record.add("tally", what="uploads broken off")
        client.cat(UPLOADED)
        if dice.random() < 0.5:
            return False

    def accepted() -> str:
        jobs.append(put(client, recipe, verb, request, dice, PIECES))
        return jobs[-1]

    await_true(accepted, "an upload to be accepted")
    fields = {"table": UPLOADED, "recipe": recipe, "input": "upload", "holders": 1, "changes": ()}
    fields |= {"removed": [], "code": 0, "errors": "", "must_succeed": False, "job": jobs[-1]}
    words = [verb, UPLOADED, "--detach", "--request-id", request]
    bed.record.add("submit", words=words, start=start, **fields)
    bed.record.add("tally", what="uploads accepted")
    committed = client.job("wait", jobs[-1])["code"] == 0
    client.cat(UPLOADED)
    return bool(committed)


def uploader(load: Load) -> None:
    dice, exists = Random(f"uploader {load.seed}"), False
    while not load.over.is_set():
        exists |= upload_once(load.client, Random(dice.random()), exists)
