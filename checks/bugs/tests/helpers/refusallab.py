"""Bob posts work on the branch `b` to one node. Ada closes the branch, and Bob posts the same work to west-1."""

from storelab import *


class Scene:
    def __init__(self, cluster, first):
        self.c, self.first, self.ada = cluster, first, cluster.client("ada", "west-1")
        self.ada.land(ogv.create("f", "old\n"), message="start")
        self.ada.start_branch("b")
        self.east, self.west = Http(cluster, "bob", first), Http(cluster, "bob", "west-1")
        change = {"message": "bob", "create": [{"path": "bob", "text": "bob\n"}]}
        made = self.west("drafts", change, branch="b", after=self.ada.latest())
        self.post = {"operations": self.west.signed(made.get("operations") or unset(made))}
        "error" in self.east("latest") and unset("east does not answer")

    def send(self, post):
        sender = threading.Thread(target=self.east, args=("operations", post), daemon=True)
        sender.start()
        return sender

    def stall(self, post, delay):
        """Returns once the first node has written `post` to its log, while each sync takes so long."""
        logs = lambda: [Path(it).read_bytes().rstrip(b"\0") for it in sorted(self.c.logs(self.first))]
        stall = self.c.inject(self.first, "fsync,fdatasync", f"delay_enter={delay}", *self.c.logs(self.first))
        before = logs()
        self.send(post)
        until(lambda: logs() != before, 60, 0.01) or unset("east did not take the work")
        return stall

    def other_post(self, path):
        return {"operations": self.east.draft(create=[{"path": path, "text": "other\n"}])}

    def crash(self, after_post=True):
        stall = after_post and self.stall(self.post, "100s")
        self.c.signal(signal.SIGKILL, self.first)
        stall and stall.kill()
        self.c.kill(self.first)

    def restart(self):
        self.c.start(self.first)
        self.c.wait_ready(seconds=120) or unset("east did not come back")

    def judge(self, afterwards=None):
        self.ada.close_branch("b")
        refusal = self.west("operations", self.post).get("error")
        (afterwards or self.restart)()
        self.ada.latest()
        # A post is acknowledged if, and only if, a copy of it is saved.
        is_saved = "error" not in self.west("operations", self.post)
        status = self.ada.branch("b").status
        refusal or afterwards or unset("west took the work")
        verdict(
            not refusal or refusal["retryable"] or (status == "closed" and not is_saved),
            f"Bob was told {refusal}; the branch is {status}; saved: {is_saved}",
        )
