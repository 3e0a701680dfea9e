# Input: an HTTP client downloads a binary of 20 MiB, reading steadily at 16 KB/s for 45 s, and then at full speed.
# The bug was: status 200, and the node closes the connection after about 4 MB. CONTROL=1 reads at 200 KB/s.
# Right: only an answer "of which nothing is read" is cut off, so all bytes arrive.
import http.client

import ogv
from clusterlab import *
from signing import Caller

c, content = Cluster(*ONE), os.urandom(20 << 20)
c.client("ada").land(ogv.create("big", content), message="add")
caller = Caller(c.url(), f"{c.dir}/ca.pem", f"{ROOT}/ada.key")
caller.request(connection := caller.connect(60), "/v1/raw?path=big")
answer, got, end = connection.getresponse(), b"", time.time() + 45
answer.status == 200 or unset(answer.status)
try:
    while time.time() < end:
        got += answer.read(20_000 if CONTROL else 1600)
        time.sleep(0.1)
    got += answer.read()
except (http.client.HTTPException, OSError) as error:
    verdict(False, f"cut off: {error!r}")
verdict(got == content, f"{len(got)} bytes")
