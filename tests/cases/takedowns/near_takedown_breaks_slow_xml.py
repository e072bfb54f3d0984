"""A slow client has begun to get an XML answer of /outback, and the sockets hold little. A key that the table
does not have, but that lies among the answer's, is then taken down, and two seconds later the client reads
on. In the control nothing is taken down.

It must get the whole answer, though that tells the time."""

from cases.takedowns.other_takedown_breaks_slow_xml import read_slowly


def show(control):
    return read_slowly(None if control else "com,a)/ 20270101000030 absent")
