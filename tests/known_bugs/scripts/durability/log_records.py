"""Lists and damages the records of a stopped server's log. See docs/formats/wal.md."""

import collections
import re
import struct
from random import Random

SERVER_RECORD, CHECKPOINT_RECORD, HARD_STATE_RECORD, ENTRY_RECORD = 1, 2, 3, 4
Record = collections.namedtuple("Record", "path position contents record_type tablet_id index term")


def read_varints(contents, count):
    values, position = [], 0
    for _ in range(count):
        value = shift = 0
        while True:
            value |= (contents[position] & 0x7F) << shift
            position, shift = position + 1, shift + 7
            if contents[position - 1] < 0x80:
                break
        values.append(value)
    return values


def list_records(server):
    records = []
    for path in sorted(server.data_directory.glob("current/log/*.wal")):
        contents, position = path.read_bytes(), 512
        while contents[position : position + 8] == contents[24:32]:
            (payload_size,) = struct.unpack_from("<q", contents, position + 16)
            if payload_size < 0:
                break
            position += 48
            end_position = position + payload_size
            while position < end_position:
                (size,) = struct.unpack_from("<I", contents, position)
                body = contents[position + 8 : position + 8 + size]
                tablet_id = index = term = None
                if body[0] == HARD_STATE_RECORD:
                    tablet_id, term = read_varints(body[1:], 2)
                elif body[0] == ENTRY_RECORD:
                    tablet_id, index, _, term = read_varints(body[9:], 4)
                records.append(Record(path, position + 8, body, body[0], tablet_id, index, term))
                position += 8 + size
    return records


def destroy_records(records):
    """Overwrites the contents of `records`, and the parity of their files, which is a second place
    of damage.
    """
    for record in records:
        with record.path.open("r+b") as log_file:
            contents = log_file.read()
            log_file.seek(record.position)
            log_file.write(Random(record.position).randbytes(len(record.contents)))
            if marker := re.search(
                re.escape(contents[24:32]) + rb".{8}\xff{8}", contents, re.DOTALL
            ):
                log_file.seek(marker.start() + 48)
                log_file.write(Random(0).randbytes(4608))
