"""The files that a run's authors share. They have a directory of their own, where every line is written once."""

import math
import os
import secrets
import time
from pathlib import Path
from unittest import mock

import ogv

from .access import Target, ogv_environment
from .record import Json

ERA_S = 6
"""Files are left for new ones this often, so that they and the record stay small."""

FILES = ("one.txt", "two.txt", "dir/three.txt", "dir/four.crlf", "five.bare", "six.ruled", "seven.botted")
"""A `.crlf` file has those endings, and a `.bare` one no final newline. Rules and bots keep all of the last two."""
COUNTER = "counter"
RULES = "*.ruled=all\n"


def connect(target: Target, key: Path, first: int, timeout: float) -> ogv.Repository:
    """A client at home beside the node with that number."""
    urls = target.urls[first % len(target.urls) :] + target.urls[: first % len(target.urls)]
    with mock.patch.dict(os.environ, ogv_environment(target.scratch), clear=True):
        return ogv.connect(",".join(urls), key=key, timeout=timeout)


def text_for(path: str, lines: list[str], ends_file: bool) -> str:
    text = "".join(line + ("\r\n" if path.endswith(".crlf") else "\n") for line in lines)
    return text.removesuffix("\n") if ends_file and path.endswith(".bare") else text


def lines_in(*texts: str | None) -> list[str]:
    """Without their endings, which a line may gain or lose and still be the same line."""
    return [line for text in texts for line in (text or "").splitlines()]


def shown(conflict: ogv.Conflict, only: str | None = None) -> Json:
    """All that the report of a conflict says, or what it says of one path."""
    text = lines_in(conflict.text)  # Fetches the sides, and any contenders that the outline lacks.
    contenders = [
        {
            "mark": each.message,
            "in_tree": each.in_tree,
            "lines": lines_in(*(side.text for side in sides)),
            "around": lines_in(*(text for side in sides for text in (side.base, side.now))),
        }
        for each in conflict.contenders
        for sides in [[side for side in each.sides if only in (None, side.path)]]
    ]
    return {
        "kind": conflict.kind,
        "path": conflict.path,
        "text": text,
        "contenders": contenders,
    }


class Workshop:
    def __init__(self, target: Target, seconds: float) -> None:
        self.target, self.root = target, f"workshop-{secrets.token_hex(4)}"
        self.eras = [f"{self.root}/{era}" for era in range(math.ceil(seconds / ERA_S))]
        self.began = time.monotonic()
        self.landed: list[tuple[str, ogv.Landed, str]] = []
        """Each change's mark, result and era, for anyone to undo."""
        self.decided: ogv.Conflict | None = None
        """The last conflict that anyone set about deciding, for a rival to decide too."""

    def era(self) -> str:
        return self.eras[min(len(self.eras) - 1, int((time.monotonic() - self.began) / ERA_S))]

    def record_scene(self, repo: ogv.Repository, client: str, era: str, is_final: bool = False) -> None:
        """Reads an era's files and conflicts at one cut, which is the newest."""
        start = self.target.recorder.now()
        exact, complete = repo.at(repo.latest()), repo.complete
        files = {
            entry.path: [(line.text, line.author) for line in exact.blame(entry.path)]
            for entry in exact.ls(era)
        }
        conflicts = [shown(conflict) for conflict in exact.conflicts(era)]
        fields = {"era": era, "complete": complete, "final": is_final, "token": exact.token}
        self.target.recorder.add(
            "scene", client=client, start=start, files=files, conflicts=conflicts, **fields
        )
