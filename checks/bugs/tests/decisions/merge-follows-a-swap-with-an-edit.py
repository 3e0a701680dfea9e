"""Input: in one write A swaps the YAML records of ann and bob, and turns bob off. B, unsynced, makes bob an admin, and is held. `ogv resolve f=lines --once` runs.
Wrong: the conflict is closed, and ann is the admin.
Right: bob is, or the conflict stays open. CONTROL=1: A only swaps."""

from story import *

A, B, C = start("ABC")
user = lambda name, role="user", on="yes": f"- name: {name}\n  role: {role}\n  on: {on}\n"
admin().land(ogv.create("f", f"top\n{user('ann')}{user('bob')}end\n"), message="Start")
f = read("f")
A.land(f.write(f"top\n{user('bob', on='yes' if os.environ.get('CONTROL') else 'no')}{user('ann')}end\n"))
B.land(f.write(f"top\n{user('ann')}{user('bob', 'admin')}end\n"))
scene(len(conflicts()) == 1)
C.run("resolve", "f=lines", "--once")
verdict("ann role: admin" not in text("f"))
