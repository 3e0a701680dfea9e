"""What happens in each kind of scene."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from functools import partial

import ogv

from .clients import Change, Client, Mcp, Part, Python, Web, WorkingCopy
from .cluster import Failed
from .http import Http
from .record import Event, now
from .scene import ANY, Scene


def race(
    s: Scene, make: Callable[[Client, dict[str, str]], Change], delays: tuple[float, ...] = (0, 0, 0.1)
) -> None:
    """All read, and then all land."""
    changes: dict[Client, Change] = {}
    s.together(lambda c: changes.update({c: make(c, c.read())}))

    def land(client: Client) -> None:
        time.sleep(s.dice.choice(delays))
        s.land(client, changes[client])

    s.together(land)
    s.meet()


def settle(s: Scene, rounds: int) -> None:
    """Decisions, by one actor or by rivals, and undos of them."""

    def decide(client: Client) -> None:
        if isinstance(client, WorkingCopy) and s.dice.random() < 0.3:
            s.arm(client, final=False)
        s.decide_any(client, s.dice.choice([0, 0, 0.2]))
        client.harm = None

    def undo(client: Client) -> None:
        if s.dice.random() < 0.3:
            s.arm(client, final=False)
        s.undo(client)
        client.harm = None

    for _ in range(rounds):
        deciders = s.dice.sample(s.clients, s.dice.choice([1, 1, 2, 3]))
        s.together(decide, deciders)
        s.meet()
        if s.dice.random() < 0.3:
            s.together(undo, s.dice.sample(s.clients, s.dice.choice([1, 1, 2])))
            s.meet()


def mixed(s: Scene, client: Client, files: dict[str, str]) -> Change:
    """Edits of a few files, perhaps with a move, a delete or a new file."""
    parts = s.splices(files, s.dice.choice([1, 2, 2, 3]))
    spare = sorted(set(files) - {part.path for part in parts})
    free = sorted({f"{s.home}/{name}" for name in ("new", "other")} - set(files))
    extra = s.dice.choice(["", "", "move", "move", "delete", "create"])
    if extra == "create" and free:
        parts.append(Part(s.dice.choice(free), None, s.lines(2)))
    elif extra == "move" and spare and free:
        parts.append(Part(spare[0], files[spare[0]], files[spare[0]], s.dice.choice(free)))
    elif extra == "delete" and spare and len(files) > 2:
        parts.append(Part(spare[0], files[spare[0]], None))
    if s.dice.random() < 0.4:
        s.arm(client)
    return Change(
        parts[-1:] if s.dice.random() < 0.2 else parts, each_file=not extra and s.dice.random() < 0.15
    )


def claims(s: Scene) -> None:
    """Changes to several files, moves, deletes and new files race, and their clients are paused or killed."""
    s.cast(*ANY, WorkingCopy)
    for _ in range(s.dice.randint(1, 2)):
        race(s, partial(mixed, s))
    settle(s, s.dice.choice([0, 1, 3]))


def await_cut(s: Scene) -> None:
    while not (s.site.parted.wait(0.2) or s.site.stop.is_set()):
        pass
    time.sleep(1.2)


def sides(s: Scene) -> None:
    """It waits for a cut. Then each region builds such changes one upon another."""

    def work(client: Client) -> None:
        for _ in range(2):
            s.land(client, mixed(s, client, client.read()))

    s.cast(Python, Web)
    await_cut(s)
    s.together(work)


def stale(s: Scene) -> None:
    """Authors think for seconds, and some go on building on what was held."""

    def work(client: Client) -> None:
        files = client.read()
        time.sleep(s.dice.choice([0, 0, 1, 3.5]))
        for _ in range(2):
            if not s.land(client, Change(s.splices(files, s.dice.choice([1, 1, 2])))):
                return
            time.sleep(s.dice.choice([0, 0, 3.5]))
            files = client.files() if isinstance(client, WorkingCopy) else client.read()

    s.cast(*ANY, WorkingCopy)
    s.together(work)
    s.meet()
    settle(s, s.dice.choice([0, 2]))


def story(s: Scene) -> None:
    """One thing at a time: stale edits, decisions of every kind, and undos of edits, decisions and undos."""
    s.cast(Python, Python, Python, Web, WorkingCopy)
    for _ in range(s.dice.randint(5, 12)):
        client, step = s.dice.choice(s.clients), s.dice.choice(["edit", "decide", "decide", "undo", "undo"])
        if step == "undo" and s.done:
            s.undo(client)
        elif step != "decide" or not s.decide_any(client):
            pair = s.dice.sample(s.clients, 2)
            for author, files in [(c, c.read()) for c in pair]:
                s.land(author, Change(s.splices(files, s.dice.choice([1, 1, 1, 2]))))
                s.meet()
        s.meet()


def rivals(s: Scene) -> None:
    """Edits to the same lines race, and so do the decisions on them."""
    s.cast(Python, Python, Web)
    for _ in range(s.dice.randint(1, 2)):
        race(s, lambda _, files: Change(s.splices(files, 1)))
        s.together(s.decide_any)
        s.meet()
        settle(s, s.dice.randint(0, 2))


def equal(s: Scene) -> None:
    """Several authors make the very same change."""
    line = s.lines()
    s.cast(*ANY)

    def make(_: Client, files: dict[str, str]) -> Change:
        return Change(
            [Part(p, text, line + text.partition("\n")[2]) for p, text in files.items() if line not in text]
        )

    race(s, make, (0, 0, 1))
    settle(s, s.dice.randint(0, 1))


def conditional(s: Scene) -> None:
    """Each changes a file of its own, most of them only if nothing in the directory has changed."""
    s.cast(Python, Python, Web, Web, WorkingCopy)

    def make(client: Client, files: dict[str, str]) -> Change:
        path = f"{s.home}/f{s.clients.index(client)}"
        if s.dice.random() < 0.25:
            s.arm(client)
        return Change([Part(path, files[path], files[path] + s.lines())], if_unchanged=s.dice.random() < 0.75)

    for _ in range(2):
        race(s, make, (0, 0, 0.1, 0.5))


def tested(s: Scene) -> None:
    """It waits for a cut. Then each region changes a file of its own, only if nothing has changed."""

    def make(client: Client, files: dict[str, str]) -> Change:
        path = f"{s.home}/f{s.clients.index(client)}"
        return Change([Part(path, files[path], files[path] + s.lines())], if_unchanged=True)

    s.cast(Python, Web)
    await_cut(s)
    race(s, make)


def wide(s: Scene) -> None:
    """A change to over 64 files, whose client may be paused, beside edits of one of those files."""
    s.cast(Python)
    first = s.clients[0] = s.dice.choice([WorkingCopy] * 4 + [Python, Web])(s.clients[0].actor, s.home)

    def work(client: Client, files: dict[str, str]) -> None:
        paths = sorted(files) if client is first else s.dice.sample(sorted(files), s.dice.choice([1, 1, 2]))
        if client is first:
            s.arm(client, within=0.3)
        elif first.harm or s.dice.random() < 0.5:
            time.sleep(s.dice.choice([0.1, 0.5, 0.8]))
        s.land(client, Change([Part(p, files[p], s.lines() + files[p].partition("\n")[2]) for p in paths]))

    read: dict[Client, dict[str, str]] = {}
    s.together(lambda c: read.update({c: c.read()}))
    s.together(lambda c: work(c, read[c]))
    s.meet()
    settle(s, s.dice.choice([0, 0, 2]))


def backwards(s: Scene) -> None:
    """A chain of edits is sent children first, and each through two regions at once."""
    s.cast(Python)
    client = s.clients[0]
    assert isinstance(client, Python)
    client.read()
    actor, file = client.actor, next(iter(client.files.values()))
    repos = [other.repo.with_key(actor.key) for other in s.actors[:2]]

    def send(change: ogv.Change, _: str) -> Event:
        with ThreadPoolExecutor(2) as pool:
            answers = pool.map(lambda r: actor.retry(partial(r.send, change), r), repos)
            return asdict(max(answers, key=lambda x: (None, False, True).index(x.held)))

    steps = []
    for _ in range(3):
        part, name = s.splice(file.path, file.text), s.name()
        change = actor.retry(partial(actor.repo.sign, file.write(part.after or ""), message=name))
        fields = asdict(Change([part])) | {"base": client.base}
        steps.append(partial(s.act, client, "edit", partial(send, change), name, **fields))
        file = change.applied_to(file)
    with ThreadPoolExecutor(3) as pool:
        sent = []
        for step in reversed(steps):
            sent.append(pool.submit(step))
            time.sleep(s.dice.choice([0.1, 0.3, 2.3]))
        for future in sent:
            future.result()


def stalled(s: Scene) -> None:
    """Edits are sent once as a fault begins. Where one gets no answer, its author gives up and another edits there."""
    s.cast(Web)
    files = s.clients[0].read()
    s.meet()

    def once(link: Http, body: Event, op: str, _: str) -> Event:
        try:
            saved = link.call("operations", body)
        except Failed as error:
            raise Failed("abandoned", error.text, False) if error.retryable else error from None
        return {**(saved.get("outcome") or {"read_back": False}), "op": op, "token": saved["token"]}

    def work(n: int, path: str) -> None:
        author, rival = s.clients[n % 3].actor, Python(s.clients[(n + 1) % 3].actor, s.home)
        link, name = Http(s.site, author.name, [s.dice.choice(author.url.split(","))], timeout=1.5), s.name()
        part, base = Part(path, files[path], s.lines()), s.clients[0].base
        wish = {"message": name, "change": [{"path": path, "at": base, "text": part.after}]}
        draft = author.retry(partial(link.call, "drafts", wish))
        rival.files = {path: rival.actor.retry(lambda: rival.actor.repo.at(base).read(path))}
        while not (s.site.imminent.wait(0.2) or s.site.stop.is_set()):
            pass
        time.sleep(0.1 + n // 3 * 0.08)
        send = partial(once, link, {"operations": link.sign(draft), "outcome": True}, draft["op"])
        if not s.act(Web(author, s.home), "edit", send, name, base=base, **asdict(Change([part]))):
            s.land(rival, Change([Part(path, files[path], s.lines())]))

    with ThreadPoolExecutor(len(files)) as pool:
        list(pool.map(work, range(len(files)), sorted(files)))
    s.meet()


def copy(s: Scene) -> None:
    """A sync is killed while it merges others' work with a local edit, which must survive and land."""
    mine, other = WorkingCopy(s.actors[0], s.home), Python(s.actors[1], s.home)
    s.clients = [mine, other]
    path, line = f"{s.home}/f0", s.lines()
    mine.read()
    (mine.dir / path).write_text(line + (mine.dir / path).read_text())
    s.land(other, Change([Part(p, text, text + s.lines()) for p, text in other.read().items()]))
    s.meet()
    mine.harm = {"how": "kill", "after": round(s.dice.uniform(0.003, 0.04), 3), "seconds": 0}
    synced = mine.run("sync", "--after", mine.actor.token, inside=True)
    files = mine.files()
    s.log.note("synced", scene=s.home, token=synced["token"], files=files, path=path, line=line)
    s.land(mine, Change([Part(path, files[path].replace(line, ""), files[path])]))


def listing(s: Scene) -> None:
    """Everyone appends to a file that .ogvrules names."""

    def work(client: Client) -> None:
        for _ in range(2):
            s.land(
                client, Change([Part(path, text, text + s.lines()) for path, text in client.read().items()])
            )

    s.cast(Python, Python, Web, Mcp)
    s.together(work)


def generated(s: Scene) -> None:
    """Edits race in a file that .ogvrules calls generated, most of them on lines that are far apart."""
    s.cast(*ANY)
    race(s, lambda _, files: Change(s.splices(files, 1)), (0, 0, 1))


def hot(s: Scene) -> None:
    """Many agents edit one file for some seconds, and decide its conflicts as they go."""
    s.cast(Python, Python, Python, Web)
    until = now() + 6

    def work(client: Client) -> None:
        while now() < until:
            if s.dice.random() < 0.7:
                s.land(client, Change(s.splices(client.read(), 1)))
            elif s.dice.random() < 0.85:
                s.decide_any(client)
            else:
                s.undo(client)
            time.sleep(s.dice.uniform(0, 0.4))

    s.together(work)
    s.meet()


@dataclass(frozen=True)
class Play:
    run: Callable[[Scene], None]
    weight: int
    files: int
    lines: int
    suffix: str = ""


PLAYS = {
    "claims": Play(claims, 6, 4, 4),
    "stale": Play(stale, 3, 2, 3),
    "story": Play(story, 5, 2, 4),
    "rivals": Play(rivals, 4, 1, 3),
    "equal": Play(equal, 1, 1, 3),
    "conditional": Play(conditional, 1, 3, 1),
    "wide": Play(wide, 1, 70, 2),
    "backwards": Play(backwards, 1, 1, 4),
    "copy": Play(copy, 1, 6, 4),
    "list": Play(listing, 1, 1, 2, ".list"),
    "generated": Play(generated, 1, 1, 12, ".lock"),
    "sides": Play(sides, 0, 4, 4),
    "tested": Play(tested, 0, 3, 1),
    "stalled": Play(stalled, 0, 15, 1),
    "hot": Play(hot, 0, 1, 40),
}
