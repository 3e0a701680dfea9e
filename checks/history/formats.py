"""Just enough of docs/formats.md to say which operations a token means."""

import base64
import io
import struct
import zlib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from ..second.second.decoding import decode
from ..second.second.operations import Change

Position = tuple[int, int]
"""A stream, and a pack's number in it."""

SIGNATURE_BYTES = 64


class Reader(io.BytesIO):
    def varint(self) -> int:
        value = shift = 0
        while True:
            byte = self.read(1)[0]
            value |= (byte & 0x7F) << shift
            shift += 7
            if byte < 0x80:
                return value

    def blob(self) -> bytes:
        return self.read(self.varint())

    def position(self) -> Position:
        return int.from_bytes(self.read(8), "little"), self.varint()

    def cut(self) -> list[Position]:
        return [self.position() for _ in range(self.varint())]


def token_packs(token: str) -> list[Position]:
    reader = Reader(base64.urlsafe_b64decode(token.removeprefix("ogv1_") + "=="))
    reader.read(8)  # The cluster.
    return reader.cut()


def parents_of(operation: bytes) -> list[str]:
    """The author's grant is a parent too, unless it is the genesis, which is in every cut."""
    reader = Reader(operation[1:])
    genesis, grant = reader.blob(), reader.blob()
    if reader.varint():
        reader.blob()  # The name that is vouched for.
    parents = [grant, *(reader.blob() for _ in range(reader.varint()))]
    return [parent.hex() for parent in parents if parent != genesis]


def files_of(drafted: str) -> set[str]:
    """The files that an operation changes, from the `bytes` of its draft."""
    edits = decode(base64.b64decode(drafted) + bytes(SIGNATURE_BYTES)).edits
    return {f"{edit.file.op.hex()}.{edit.file.place}" for edit in edits if isinstance(edit, Change)}


@dataclass(frozen=True)
class Pack:
    position: Position
    rests_on: list[Position]
    operations: list[bytes]


def bundle_packs(path: Path) -> Iterator[Pack]:
    with path.open("rb") as bundle:
        if bundle.read(9) != b"ogvbundl\x01":
            raise ValueError(f"{path} is not a bundle of version 1")
        while header := bundle.read(8):
            length, checksum = struct.unpack("<II", header)
            reader = Reader(bundle.read(length))
            if zlib.crc32(reader.getvalue()) != checksum:
                raise ValueError(f"{path} has a damaged frame")
            if reader.varint() in (1, 3):
                yield Pack(reader.position(), reader.cut(), [reader.blob() for _ in range(reader.varint())])
