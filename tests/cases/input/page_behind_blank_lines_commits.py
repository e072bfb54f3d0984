"""A failed download leaves an HTML error page behind 9 KiB of blank lines, as templates make them. It is
submitted as a file, compressed and through a pipe, and each must be refused. The control has few blanks."""

import gzip

from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    page = b" \r\n" * (5 if control else 3000) + b"<!DOCTYPE html>\n<html><body>404</body></html>\n"
    c = LocalCluster(3)
    for operand in write("urls.txt", [page]), write("urls.gz", [gzip.compress(page)]), "-":
        status, _, said = c.attempt("submit", "t", operand, stdin=page)
        if status != 1 or "HTML" not in said:
            return True, f"submit {operand} exits {status}: {said[-200:]}"
    return False, "all were refused"
