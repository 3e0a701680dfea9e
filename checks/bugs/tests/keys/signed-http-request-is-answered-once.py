"""A signed HTTP request is sent again with the very same header, as by someone who has found that in a log.
Right: the second is refused. `CONTROL=1` waits until the header has expired."""

# Known issue: If someone gets a signed HTTP header, they can repeat that one request for 30 s. Keep such headers out of logs. [security]

from desk import *

create(up(), {"a": "a\n"})
web, sent = Http(), []
web.request(type("Log", (), {"request": lambda _, *request: sent.append(request)})(), target("file", {"path": "a"}))


def status():
    connection = web.connect(60)
    connection.request(*sent[0])
    return connection.getresponse().status


status() == 200 or unset("the first request was refused")
CONTROL and time.sleep(31)
verdict((second := status()) != 200, second)
