"""A change that is to land only if what it read is unchanged lands, although that has changed.

Input: one node. Ann lands on the condition that `api` is unchanged, over a link with 150 ms of delay each way. Once her
claim is saved, Bob changes `api`, is told that it has landed, and reads a tree with his change and without hers.
Without the fix: Ann's change is then published all the same, and she is told that it has landed. Nothing compares what she
read between her one look and her `Publish`. No tree ever has her change beside the `api` that she tested.
What is right: her change is not saved, as docs/working-copies.md says of `--if-unchanged`.
"""

import queue
import socket
import threading
import time

import office
from office import Who, ogv

DELAY = 0.15
url = office.up()[0]["url"]
start, _, port = url.rpartition(":")
listener = socket.create_server(("127.0.0.1", 0))


def thread(work, *args):
    (started := threading.Thread(target=work, args=args, daemon=True)).start()
    return started


def carry(source, sink):
    on_the_way = queue.Queue()

    def deliver():
        while (item := on_the_way.get())[1]:
            time.sleep(max(0, item[0] - time.monotonic()))
            sink.sendall(item[1])

    thread(deliver)
    try:
        while data := source.recv(1 << 16):
            on_the_way.put((time.monotonic() + DELAY, data))
    except OSError:
        pass


def relay():
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", int(port)))
        for end in (near, far):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        thread(carry, near, far), thread(carry, far, near)


thread(relay)
bob = Who("bob").repo
ann = Who("ann", f"{start}:{listener.getsockname()[1]}").repo
wrong = staged = 0
for number in range(5):
    api, caller = f"{number}/api", f"{number}/caller"
    bob.land(ogv.create(api, "def old(): ...\n"), message="Start")
    tested, results, before, file = ann.latest(), [], bob.latest(), bob.read(api)
    landing = thread(
        lambda: results.append(
            ann.land(ogv.create(caller, "old()\n"), message="Call it", if_unchanged=tested, within=[api])
        )
    )
    while bob.latest() == before and landing.is_alive():
        time.sleep(0.005)
    time.sleep(0.05)
    landed = bob.land(file.write("def new(): ...\n"), message="Rename")
    is_first = not landed.held and not bob.at(bob.latest()).read_many([caller], missing_ok=True)
    landing.join()
    staged += is_first
    wrong += is_first and results[0].saved and not results[0].held
if not staged:
    print("Bob's change never came first")
    raise SystemExit(2)
office.verdict(
    not wrong, f"in {wrong} of {staged} rounds, Ann's change landed after the file that it read had changed"
)
