"""An upload over TLS comes at a steady 220 bytes a second, in records of 16 KiB as any library makes them.
Only a transfer of which no byte moves for 60 s is closed, so it must be accepted. In the control, the same
bytes come at the same pace in records of 1 KiB."""

import socket
import ssl
import time

from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(3)
    with c.dial(0) as known:
        assert isinstance(known, ssl.SSLSocket)
        context, address = known.context, known.getpeername()
    link = socket.create_connection(address, 20)
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = context.wrap_bio(incoming, outgoing, server_hostname=address[0])

    def finish(step):
        while True:
            try:
                return step()
            except ssl.SSLWantReadError:
                link.sendall(outgoing.read())
                incoming.write(data) if (data := link.recv(65536)) else incoming.write_eof()

    finish(tls.do_handshake)
    keys = b"".join(b"%07d\n" % number for number in range(2048))
    fields = f"Host: x\r\nAuthorization: Bearer {c.token}\r\nContent-Length: {len(keys)}"
    tls.write(f"PUT /v1/tables/t HTTP/1.1\r\n{fields}\r\n\r\n".encode())
    link.sendall(outgoing.read())
    size = 1024 if control else len(keys)
    for at in range(0, len(keys), size):
        tls.write(keys[at:][:size])
    began = time.time()
    try:
        while piece := outgoing.read(220):
            link.sendall(piece)
            time.sleep(1)
        answer = finish(tls.read)
    except OSError as error:
        answer = repr(error).encode()
    return not answer.startswith(b"HTTP/1.1 202"), f"after {time.time() - began:.0f} s: {answer[:60]!r}"
