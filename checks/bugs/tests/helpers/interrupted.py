"""A home region that reboots under load, while another region is down."""

from storelab import *

PAIRS = [(f"{n}/a", f"{n}/b") for n in range(8)]


def change(agent, pair):
    return agent.land(*(agent.read(it).append("x\n") for it in pair), message="Edit")


def failures(c, timeout):
    """Tries a change to each pair of files."""

    def failure(pair):
        try:
            change(c.client("ada", timeout=timeout), pair)
        except ogv.Error as error:
            return error.code

    with ThreadPoolExecutor(len(PAIRS)) as pool:
        return list(filter(None, pool.map(failure, PAIRS)))


def reboot_amid_changes():
    """Gives the cluster, once a restart has come between some attempt and its `Publish`, or after eight."""
    c = Cluster(placement="regional")
    cli("cluster", "upgrade", c.dir)
    create_apart(c.client("ada"), {path: "start\n" for pair in PAIRS for path in pair})
    let_seats_meet()
    c.kill("north-1")

    def work(agent, pair, landed, over):
        with contextlib.suppress(ogv.Error):
            while not over.is_set():
                landed.append(change(agent, pair))

    for _ in range(8):
        landed, over, agents = [], threading.Event(), [c.client("ada", timeout=6) for _ in PAIRS]
        with ThreadPoolExecutor(len(PAIRS)) as pool:
            for agent, pair in zip(agents, PAIRS):
                pool.submit(work, agent, pair, landed, over)
            is_busy = until(lambda: len(landed) > 100, 60, 0.01)
            c.kill("east-1"), over.set()
        is_busy or unset("too little has landed")
        CONTROL or clear_memory(c.data("east-1"))
        c.start("east-1")
        c.wait_ready("east-1") or unset("east did not start")
        if CONTROL or c.metrics("east-1")["pending_claims"]:
            break
    return c
