"""A person's key is rotated while her agent lands. Then the agent is taken for a rogue, and its work is repaired."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import ogv

from . import keys
from .clients import Actor
from .cluster import Failed
from .record import now


def killed_once(admin: Actor, *args: object, key: str = "") -> dict[str, object]:
    with suppress(subprocess.TimeoutExpired):
        command = [admin.site.binary, *map(str, args), "--url", admin.url, "--key", key or str(admin.key)]
        subprocess.run(command, capture_output=True, timeout=admin.dice.uniform(0.05, 1.5), check=False)
    return dict(admin.command(*args, key=key))


def land(admin: Actor, agent: ogv.Repository, edit: ogv.Edit) -> None:
    """After `revoked_key` it lands the edit again, as the manual says. If the first was saved, the line is there twice."""
    began, is_resent = now(), False

    def once() -> None:
        nonlocal is_resent
        try:
            agent.land(edit, message="fleet")
        except ogv.NotConfirmed:
            is_resent = True
            raise

    try:
        admin.retry(once, agent)
    except Failed as error:
        if error.code != "revoked_key":
            raise
        admin.log.note("stopped", began=began, resent=is_resent)
        admin.retry(once, agent)


def rotate_and_repair(admin: Actor, number: int) -> None:
    site, path, person, bot = admin.site, f"fleet/{number}", f"person-{number}", f"bot-{number}"
    old, new = (str(site.key(name)) for name in (person, f"{person}-new"))
    admin.command("key", "new", old, "--name", person)
    admin.command("key", "new", site.key(bot), "--name", bot, "--agent", key=old)
    admin.command("key", "new", new, "--name", person, "--replaces", person)
    admin.retry(admin.repo.latest)
    admin.retry(partial(admin.repo.land, ogv.create(path, "first\nsecond\n"), message="fleet"))
    agent, written = admin.retry(partial(admin.repo.with_key, site.key(bot))), list[str]()
    agent.observe(admin.repo.token)

    def add_a_line() -> None:
        line = f"bot {len(written)}\n"
        file = admin.retry(partial(agent.read, path))
        land(admin, agent, file.splice(0, 0, line))
        written.insert(0, line)

    with ThreadPoolExecutor(1) as pool:
        rotation = pool.submit(killed_once, admin, "key", "rotate", person, "--old-key", old, key=new)
        while not rotation.done():
            add_a_line()
            site.stop.wait(0.2)
        told = rotation.result()
    keys.await_refusal(admin, person)
    add_a_line()
    admin.repo.observe(agent.token)
    file = admin.retry(partial(admin.repo.read, path))
    admin.log.note(
        "rotated", path=path, told=told, wanted="".join(written) + "first\nsecond\n", text=file.text
    )

    admin.retry(partial(admin.repo.land, file.append("third\n"), message="fleet"))
    told = killed_once(admin, "repair", bot, "--yes")
    keys.await_refusal(admin, bot)
    text = admin.command("cat", path)["text"]
    admin.log.note("repaired", path=path, told=told, wanted="first\nsecond\nthird\n", text=text)
    site.stop.wait(3)
