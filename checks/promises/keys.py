"""Keys that have limits, have expired or are revoked try what they may not do."""

import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import ogv

from .clients import Actor
from .cluster import Failed
from .http import Http

EXPIRY = 12  # Seconds.


def attempt(
    owner: Actor, why: str, name: str, call: Callable[[], object], client: ogv.Repository | None = None
) -> None:
    """Notes whether a request was served. A write carries `name` as its message."""
    try:
        owner.retry(call, client)
        code = "served"
    except Failed as error:
        code = "served" if "still served" in error.text else error.code
    owner.log.note("trespass", why=why, id=name, code=code)


def ask(link: Http) -> None:
    link.call("tags")
    raise Failed("served", "the key is still served", True)


def trespass(owner: Actor, number: int) -> None:
    """One round, with new keys that `owner` grants."""
    home, repo, site = f"k/{number}", owner.repo, owner.site
    names = (f"k{number}x{n}" for n in range(100))

    def grant(kind: str, write: list[str] | None = None, expires: int | None = None) -> ogv.Repository:
        name = f"{kind}-{number}"
        owner.retry(lambda: repo.new_key(site.key(name), name=name, write=write, expires=expires))
        client = owner.retry(lambda: repo.with_key(site.key(name)))
        client.observe(repo.token)
        return client

    def write(why: str, client: ogv.Repository, *edits: ogv.Edit) -> None:
        name = next(names)
        attempt(owner, why, name, lambda: client.land(*edits, message=name), client)

    def revoke(name: str) -> None:
        """A revocation binds a node once it has arrived there, so this waits until each refuses the key."""
        owner.retry(lambda: repo.revoke(name))
        for node in site.nodes:
            attempt(owner, "revoked", node["name"], partial(ask, Http(site, name, [node["url"]], timeout=2)))

    files = [ogv.create(f"{home}/{path}", "1\n2\n3\n") for path in ("in/a", "in/b", "out/a")]
    made = owner.retry(lambda: repo.land(*files, message="keys", each_file=True))
    inside, second, outside = (
        owner.retry(partial(repo.read, f"{home}/{p}")) for p in ("in/a", "in/b", "out/a")
    )
    brief, granted = grant("brief", expires=EXPIRY), time.time()
    limited = grant("limited", write=[f"{home}/in"])
    write("allowed", limited, inside.append("4\n"))
    write("limited", limited, outside.append("4\n"))
    write("limited", limited, second.append("4\n"), outside.delete())
    write("limited", limited, second.move(f"{home}/out/b"))
    write("limited", limited, ogv.create(f"{home}/inside", ""))
    write("limited", grant("reader", write=[]), second.append("5\n"))
    name = next(names)
    attempt(owner, "limited", name, lambda: limited.undo(made.op, message=name), limited)
    owner.retry(lambda: repo.land(second.move(f"{home}/out/moved"), message="keys", each_file=True))
    revoke(f"reader-{number}")  # By then, the move has reached every node too.
    time.sleep(1)
    limited.observe(repo.token)
    write("moved out", limited, second.append("6\n"))

    name = next(names)
    signed = owner.retry(lambda: limited.sign(ogv.create(f"{home}/in/late", ""), message=name))
    revoke(f"limited-{number}")
    attempt(owner, "revoked", next(names), lambda: limited.read(inside.path))
    if not site.stop.wait(max(0, granted + EXPIRY + 2 - time.time())):
        write("expired", brief, outside.append("5\n"))
    attempt(owner, "revoked", name, lambda: limited.send(signed), limited)


def outsider(owner: Actor, name: str) -> None:
    """Asks every node all the time, with a key that was revoked before the first fault."""
    links = {node["name"]: Http(owner.site, name, [node["url"]], timeout=1) for node in owner.site.nodes}
    while not owner.site.stop.is_set():
        for node, link in links.items():
            code = "served"
            try:
                link.call("tags")
            except Failed as error:
                code = "" if error.retryable else error.code
            if code:
                owner.log.note("trespass", why="revoked", id=node, code=code)
            with suppress(OSError):
                link.links[0].close()  # A node closes a connection that has proved no key.
            time.sleep(0.03)
