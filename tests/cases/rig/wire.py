"""The kernel's count of what the nodes of a `MachineCluster` send one another."""

import socket

from faults.wire import ETH_P_IP, HEADER_BYTES, Wire

ETH_P_ALL = 3
SO_RCVBUFFORCE = 33
NODES_PORT = 7400


class BridgeWire(Wire):
    def __init__(self):
        super().__init__({NODES_PORT})

    def listen(self):
        self.tap.close()
        # Only a tap on all protocols sees what a bridge passes on.
        self.tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL))
        self.tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 28)
        while True:
            packet, (_, protocol, kind, *_) = self.tap.recvfrom(HEADER_BYTES)
            if protocol != ETH_P_IP or kind == socket.PACKET_OUTGOING or packet[9] != socket.IPPROTO_TCP:
                continue
            if all(10 <= packet[last] < 99 for last in (15, 19)):
                with self.lock:
                    self.count(packet)

    def left(self):
        """The bytes that have left a machine. One that was sent again counts once."""
        return self.totals()[1]
