"""Wrong answer: a repeated `submit` from Python fails for good with "cannot be merged", although its first try has merged the branch.

Promise: the first error says "send the same operation again, as it cannot apply twice". docs/commands.md says of a repeat: "If its first
try was saved after all, the second succeeds and changes nothing more". The command line does so in this scene, and so does Python with no rival.

Steps: Ada approves Bob's branch in a protected path. Bob submits it, and gets no answer as his timeout is short. The merge lands.
Eve's land has raced it, so the branch is still open with her work. Bob calls `submit` again on the same client.
CONTROL=1 leaves Eve's land out.
"""

from clusterlab import *

c = Cluster("--round-trips", "400,400,400").as_default()
cli("protect", "src")
ada, bob, eve = c.client("ada"), c.client("bob"), c.client("eve", "west-1")
for n, timeout in enumerate([0.8, 1, 0.6, 1.2, 1.5]):
    name = f"fix{n}"
    bob.start_branch(name), bob.on(name).land(ogv.create(f"src/bob{n}", "x\n"), message="Fix")
    ada.observe(bob.token), ada.approve(name), eve.latest()
    more = eve.on(name).sign(ogv.create(f"src/eve{n}", "x\n"), message="More")
    hasty = c.client("bob", timeout=timeout)

    def submit():
        try:
            return "merged" if hasty.submit(name).saved else "not saved"
        except ogv.Error as error:
            return None if error.retryable else str(error)

    def race():
        with contextlib.suppress(ogv.Error):
            CONTROL or eve.on(name).send(more)

    (racing := threading.Timer(0.3, race)).start()
    first = submit()
    racing.join()
    is_merged = lambda: ada.latest() and ada.read_many([f"src/bob{n}"], missing_ok=True)
    if not first and until(is_merged, 6) and (CONTROL or ada.branch(name).status == "open"):
        c.up("--round-trips", "0")
        again = until(submit, 60)
        verdict(again == "merged", "the repeat gave:", again)
unset("no submit both lost its answer and was raced")
