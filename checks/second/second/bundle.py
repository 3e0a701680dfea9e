"""Reads the operations of a bundle (docs/formats.md)."""

import struct
import zlib
from collections.abc import Iterator
from pathlib import Path

from .decoding import Reader, decode
from .operations import FormatError, Operation

HEADER = b"ogvbundl\x01"
GENESIS, UNTIMED, END, PACK, BASE = range(5)


def operations(path: Path) -> Iterator[Operation]:
    """Parents come first, and an operation may come more than once."""
    bundle = Reader(path.read_bytes())
    if bundle.take(len(HEADER)) != HEADER:
        raise FormatError("this is not a bundle of version 1")
    packs: dict[bytes, int] = {}
    while True:
        length, checksum = struct.unpack("<II", bundle.take(8))
        record = Reader(bundle.take(length))
        if zlib.crc32(record.data) != checksum:
            raise FormatError("a frame is damaged")
        kind = record.choice(5)
        if kind == GENESIS:
            yield decode(record.string())
        elif kind in (UNTIMED, PACK):
            (stream, number), _rests_on = record.position(), record.cut()
            packs[stream] = number
            yield from map(decode, record.each(record.string))
            _time = record.option(record.number) if kind == PACK else None
        elif kind == BASE:
            packs, _name = record.cut(), record.string()
        elif record.cut() == packs:
            return bundle.end()
        else:
            raise FormatError("the closing cut is not that of the packs")
        record.end()
