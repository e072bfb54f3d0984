"""The kernel's count of what nodes send one another, from the TCP sequence numbers that pass the router."""

import socket
import struct
import threading
from dataclasses import dataclass

ETH_P_IP = 0x0800
SYN, RST, ACK = 0x02, 0x04, 0x10
HEADER_BYTES = 80

Flow = tuple[bytes, int, bytes, int]


@dataclass
class Stream:
    """One direction of a connection. A packet that is sent again, or is not seen, changes nothing."""

    first: int
    sent: int = 0
    acknowledged: int = 0

    def offset(self, number: int) -> int:
        return (number - self.first + (1 << 31)) % (1 << 32) - (1 << 31)


class Wire:
    def __init__(self, ports: set[int]) -> None:
        self.ports = ports
        self.streams: dict[Flow, Stream] = {}
        self.replaced: list[Stream] = []  # of connections whose ports were used again
        self.lock = threading.Lock()
        self.tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP))
        self.tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 28)
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self) -> None:
        while True:
            packet = self.tap.recv(HEADER_BYTES)
            # Machines end in 2, and the clients' addresses in 1.
            if packet[9] == socket.IPPROTO_TCP and packet[15] == packet[19] == 2:
                with self.lock:
                    self.count(packet)

    def count(self, packet: bytes) -> None:
        ip_bytes = 4 * (packet[0] & 15)
        source, target, sequence, ack, words, flags = struct.unpack_from("!HHIIBB", packet, ip_bytes)
        if flags & RST or not {source, target} & self.ports:
            return
        flow = (packet[12:16], source, packet[16:20], target)
        if flags & SYN and flow in self.streams and self.streams[flow].first != sequence + 1:
            self.replaced.append(self.streams.pop(flow))
        stream = self.streams.setdefault(flow, Stream(sequence + bool(flags & SYN)))
        payload = int.from_bytes(packet[2:4], "big") - ip_bytes - 4 * (words >> 4)
        stream.sent = max(stream.sent, stream.offset(sequence) + payload)
        if flags & ACK and (reverse := self.streams.get((*flow[2:], *flow[:2]))):
            reverse.acknowledged = max(reverse.acknowledged, reverse.offset(ack))

    def totals(self) -> tuple[int, int, int]:
        """The bytes that have arrived, those that have left, and the connections that had any."""
        with self.lock:
            streams = [*self.streams.values(), *self.replaced]
            arrived, left = sum(one.acknowledged for one in streams), sum(one.sent for one in streams)
            return arrived, max(arrived, left), sum(one.sent > 0 for one in streams) // 2
