"""A change that was made again, and is then delayed on its way to the node, pushes out no edit that has long landed.

Ada lands a change to `f` and 70 other files with `remake`. `f` is stale, so her client reads it again and makes a new edit. Her link
then stalls for 5 s, as a wireless one may. After 0.7 s of that, Bob edits the same line of `f`, and
is told that it landed. It is still in the tree over 4 s later. Then Ada's link delivers what it held.

Wrong: the node takes Ada's word that she read `f` "0 ms ago", and publishes her change over Bob's edit, for good.
Right: Bob's line stays in the tree. Ada's change is made again on top of it, or is held.
CONTROL=1 has the same stall and the same edit of Bob's, but Ada's change is not stale before the stall.
"""

# Known issue: A remade change delayed on the network can permanently displace someone else's edit that landed seconds earlier. [broken promise]

from wires import *

OTHERS = [f"g/{n}" for n in range(70)]
admin = up()
admin.land(ogv.create("f", "list:\n"), *(ogv.create(it, "old\n") for it in OTHERS), message="start")
relay = Relay()
ada = ogv.connect(relay.url, key=new_key("ada"), timeout=60)
bob = ogv.connect(key=new_key("bob"))
stalled, results = threading.Event(), []


def slow_handshake(data):
    """As on a real link, the old connection shows life before a new one is made."""
    if data[0] == 0x16:
        time.sleep(0.3)


def stall():
    if not stalled.is_set():
        relay.requests.clear()
        relay.before_answer = slow_handshake
        stalled.set()


def add(file, word):
    return file.write(f"{file.text.strip()} {word}\n")


def remake(file):
    stall()
    return add(file, "ada")


edits = add(ada.read("f"), "ada"), *(it.write("ada\n") for it in ada.read_many(OTHERS))
if CONTROL:
    stall()
else:
    admin.land(add(admin.read("f"), "admin"), message="makes Ada's edit stale")
landing = thread(lambda: results.append(ada.land(*edits, message="ada", remake=remake)))
stalled.wait(30) or unset("Ada's change was not made again")
time.sleep(0.7)  # Past the 500 ms for which a remade edit may displace another.
bob.latest()
bobs = bob.land(add(bob.read("f"), "bob"), message="bob")
time.sleep(4.3)  # Twice the two seconds of a race. A client keeps a silent connection for about 6 s.
admin.latest()
if results or bobs.held is not False or "bob" not in admin.read("f").text:
    unset(f"Bob's edit did not land first: {bobs} {results}")
relay.open()
landing.join(60)
results or unset("Ada got no answer")
time.sleep(3)  # A node may put an edit back after a round trip.
admin.latest()
text = admin.read("f").text
held = [(it.kind, [side.author for side in it.contenders if not side.in_tree]) for it in admin.conflicts()]
verdict("bob" in text, f"f is {text!r}; Ada was told held={results[0].held}; open conflicts: {held}")
