"""The calls that the web page makes, to an `ogv ui` of one of a story's authors."""

import urllib.error
import urllib.request

from story import *
from wires import Relay


class Page:
    def __init__(self, who, *options):
        self.relay = Relay()
        command = OGV, "--json", "ui", "--key", who.key, "--url", self.relay.url, *options
        process = spawn(*command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.site, ticket = json.loads(process.stdout.readline())["url"].split("/#ticket=")
        self.headers = {"Origin": self.site, "Content-Type": "application/json"}
        self.headers["Authorization"] = "Bearer " + self.post("enter", {"ticket": ticket})[1]["session"]

    def post(self, path, body):
        request = urllib.request.Request(f"{self.site}/{path}", json.dumps(body).encode(), self.headers)
        try:
            answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=120)
        except urllib.error.HTTPError as error:
            answer = error
        return answer.status, json.load(answer)

    def call(self, call, /, **body):
        """The answer, or a final error. As a user would, it asks again after any other."""
        end = time.monotonic() + 60
        while (answer := self.post(f"api/{call}", body))[0] == 503:
            time.monotonic() < end or unset(f"{call}: {answer}")
        return answer[1]

    def unconfirmed(self, call, /, **body):
        """Makes a call whose operation is saved, and whose confirmation is lost. Gives its answer."""
        self.relay.between_steps(admin(), self.relay.answers.clear)
        end = time.monotonic() + 60
        while self.relay.answers.is_set():
            status, answer = self.post(f"api/{call}", body)
            if self.relay.answers.is_set() and (status != 503 or time.monotonic() > end):
                unset(f"{call} saved nothing: {answer}")
        self.relay.drop()
        return answer


def branch_to_review(author):
    """The branch `topic` changes the protected file `f`."""
    files(f="1 off 3")
    lab.cli("protect", "f")
    author.repo.start_branch("topic", message="Turn it on")
    work = author.repo.on("topic")
    work.land(work.read("f").replace("off", "on"), message="On")
    return {"name": "topic", "state": admin().branch("topic").state}
