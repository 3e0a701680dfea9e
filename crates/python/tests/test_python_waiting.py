"""Outages, threads, asyncio and processes."""

import asyncio
import os
import pickle
import signal
import subprocess
import sys
import threading
from pathlib import Path

import ogv
import pytest

ROOT = Path(__file__).parents[3]


def python(cluster, *args):
    env = cluster.env(cluster.key("py-ada"))
    done = subprocess.run([sys.executable, *args], env=env, capture_output=True, text=True, check=False)
    assert (done.returncode, done.stderr) == (0, ""), done.stdout
    return done.stdout


def test_an_unconfirmed_write_is_sent_again_and_applies_once(cluster, connect, ada, path):
    hasty = connect("py-bob", timeout=2)
    file = hasty.read(path)
    with cluster.frozen(), pytest.raises(ogv.NotConfirmed) as caught:
        hasty.land(file.append("six\n"), message="Once")
    assert (caught.value.code, caught.value.retryable) == ("not_confirmed", True)
    change = pickle.loads(pickle.dumps(caught.value)).change
    assert ada.send(change).op == ada.send(change).op == change.op
    assert ada.read(path).text == file.text + "six\n"
    assert [op.message for op in ada.log(path)] == ["Once", "Start"]


def test_other_threads_run_while_one_waits(ada, bob, path):
    bob.latest()
    updates, found = bob.watch(path), []
    watcher = threading.Thread(target=lambda: found.append(next(updates)))
    watcher.start()
    ada.land(ada.read(path).append("six\n"), message="Wake")
    watcher.join()
    assert found[0].changed[0].after.path == path


def test_ctrl_c_interrupts_a_wait(ada, here, request):
    # A shell has its background jobs ignore SIGINT, and Python then installs no handler.
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    request.addfinalizer(lambda: signal.signal(signal.SIGINT, before))
    timer = threading.Timer(0.05, os.kill, [os.getpid(), signal.SIGINT])
    with pytest.raises(KeyboardInterrupt):
        timer.start()
        next(ada.watch(here))


def test_many_tasks_share_one_connection(cluster, here):
    async def agent(repo, path):
        await repo.land(ogv.create(path, ""), message="New")
        for number in range(5):
            await repo.land((await repo.read(path)).append(f"{number}\n"), message="More")
        return (await repo.read(path)).text

    async def main():
        repo = await ogv.connect_async(cluster.url, key=cluster.key("py-ada"))
        return await asyncio.gather(*(agent(repo, f"{here}/{number}") for number in range(50)))

    assert asyncio.run(main()) == ["0\n1\n2\n3\n4\n"] * 50


def test_a_cancelled_send_or_watch_loses_nothing(cluster, path):
    async def main():
        repo = await ogv.connect_async(cluster.url, key=cluster.key("py-bob"))
        updates = repo.watch(path)
        change = await repo.sign((await repo.read(path)).append("six\n"), message="Once")
        with cluster.frozen():
            for call in (repo.send(change), anext(updates)):
                with pytest.raises(TimeoutError):
                    await asyncio.wait_for(call, 0.05)
        await repo.send(change)
        assert (await anext(updates)).changed[0].after.path == path
        return (await repo.read(path)).text

    assert asyncio.run(main()) == "one\ntwo 2\nthree\nfour\nfive\nsix\n"


def test_a_process_exits_cleanly_with_calls_under_way(cluster, path):
    script = f"""
import asyncio, ogv
async def main():
    repo = await ogv.connect_async()
    await asyncio.wait([asyncio.create_task(repo.read({path!r})) for _ in range(500)], return_when="FIRST_COMPLETED")
asyncio.run(main())
"""
    python(cluster, "-c", script)


def test_a_forked_child_must_connect_again_and_can(cluster, path):
    script = f"""
import os, warnings, ogv
warnings.simplefilter("ignore")
repo = ogv.connect()
if os.fork() == 0:
    try:
        repo.read({path!r})
    except RuntimeError:
        print(ogv.connect().read({path!r}, 0, 1).text, end="")
else:
    os.wait()
    print(repo.read({path!r}, 4).text, end="")
"""
    assert python(cluster, "-c", script) == "one\nfive\n"


def test_the_example_agent_runs_as_written(cluster, bob):
    bob.land(ogv.create("NOTES.md", "# Notes\n"), message="Start")
    example = ROOT / "examples/agent.py"
    assert python(cluster, example) == "py-bob: # Notes\npy-ada: - Retry five times.\n"
    assert len(example.read_text().splitlines()) <= 10


def test_the_stubs_match_the_module(cluster):
    python(cluster, "-m", "mypy.stubtest", "ogv._native")


def test_latest_warns_while_it_must_leave_out_a_group(cluster, ada, path):
    assert ada.complete
    with cluster.frozen(but=1):
        with pytest.warns(ogv.IncompleteWarning, match="no majority"):
            ada.latest()
        assert not ada.complete
    cluster.wait_until_ready()
    ada.latest()
    assert ada.complete


@pytest.mark.parametrize("timeout", [0, 0.01])
def test_a_short_wait_gets_what_is_there_already(ada, path, timeout):
    before = ada.token
    landed = ada.land(ada.read(path).append("six\n"), message="More")
    [update] = ada.watch(path, after=before, timeout=timeout)
    assert [(op.op, op.author) for op in update.changed[0].ops] == [(landed.op, "py-ada")]
    assert ada.wait(landed, timeout=timeout).files == landed.files


def test_a_watch_that_ends_during_an_outage_says_so(cluster, ada, here):
    with cluster.frozen(), pytest.raises(ogv.Error) as caught:
        list(ada.watch(here, timeout=0.1))
    assert caught.value.retryable


def test_a_coroutine_can_make_a_stale_edit_again(cluster, ada, path):
    async def main():
        repo = await ogv.connect_async(cluster.url, key=cluster.key("py-bob"))

        async def again(file):
            return [file.append(f"after {len(await repo.log(path))}\n")]

        stale = await repo.read(path)
        repo.observe(ada.land(ada.read(path).append("six\n"), message="Hers").token)
        await repo.land(stale.append("lost\n"), message="His", remake=again)
        return (await repo.read(path, 5)).text

    assert asyncio.run(main()) == "six\nafter 2\n"
