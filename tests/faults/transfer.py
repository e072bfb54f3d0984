"""Sends and receives as fast as it can: to the host and port given, or on the socket that is its input."""

import contextlib
import socket
import sys
import threading

link = socket.create_connection((sys.argv[1], int(sys.argv[2]))) if sys.argv[1:] else socket.socket(fileno=0)
# Reno fills any queue.
link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")  # type: ignore[attr-defined]


def send() -> None:
    with contextlib.suppress(ConnectionError):
        while True:
            link.sendall(bytes(1 << 16))


threading.Thread(target=send, daemon=True).start()
with contextlib.suppress(ConnectionError):
    while link.recv(1 << 16):
        pass
