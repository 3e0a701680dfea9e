"""A chain of backups, which grows while the faults go on."""

from pathlib import Path

from .clients import Actor
from .record import now

PERIOD = 8  # Seconds between one backup's end and the next one's start.


class Backups:
    def __init__(self, actor: Actor) -> None:
        self.actor, self.chain = actor, list[tuple[Path, str]]()

    def take(self) -> None:
        a = self.actor
        path = a.site.root / "copies" / f"{len(self.chain)}.bundle"
        base = ["--base", self.chain[-1][0]] if self.chain else []

        def once() -> None:
            began = now()
            token = a.cli("bundle", "export", path, *base)["token"]
            a.log.note("backup", began=began, token=token)
            self.chain.append((path, token))

        a.retry(once)
        a.site.stop.wait(PERIOD)

    def replay(self) -> None:
        """Half of the chain and all of it, each beside what the cluster says of that cut."""
        for chain in (self.chain[: len(self.chain) // 2 + 1], self.chain) if self.chain else ():
            replayed = self.actor.site.cli("replay", *(path for path, _ in chain))
            sums = self.actor.command("digest", "--at", chain[-1][1])
            del sums["token"]
            self.actor.log.note("replayed", links=len(chain), sums=replayed, cluster=sums)
