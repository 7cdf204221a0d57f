"""A mock DNS server that resolves every name to 127.0.0.1."""

import socket
import struct
import threading

HEADER_SIZE = 12
TYPE_A = b"\0\1"
# A pointer to the question's name, type A, class IN, a TTL of 60 s, and the address.
LOOPBACK_RECORD = b"\xc0\x0c" + struct.pack(">HHIH4B", 1, 1, 60, 4, 127, 0, 0, 1)


class NameServer:
    """Serves until the process exits. `ignored_prefix` makes it drop the queries for such names."""

    def __init__(self, address):
        self.delay_seconds = 0.0
        self.ignored_prefix = None
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.bind((address, 53))
        threading.Thread(target=self._serve_queries, daemon=True).start()

    def _serve_queries(self):
        while True:
            query, sender = self._socket.recvfrom(512)
            question = query[HEADER_SIZE : query.index(0, HEADER_SIZE) + 5]
            if self.ignored_prefix is not None and question[1:].startswith(self.ignored_prefix):
                continue
            records = [LOOPBACK_RECORD] if question[-4:-2] == TYPE_A else []
            header = query[:2] + struct.pack(">5H", 0x8180, 1, len(records), 0, 0)
            reply = b"".join([header, question, *records])
            threading.Timer(self.delay_seconds, self._socket.sendto, (reply, sender)).start()
