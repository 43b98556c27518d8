"""The recall command and the stage command for a `TapeRestServer`: `URL CA_FILE ACTION REQUEST_ID_OR_PATH`."""

import json
import ssl
import sys
from urllib.request import Request, urlopen

url, ca_file, action, argument = sys.argv[1:]


def send_request(route, body=None):
    request = Request(url + route, body and json.dumps(body).encode(), {"Authorization": "Bearer first"})
    with urlopen(request, context=ssl.create_default_context(cafile=ca_file)) as response:
        if action == "read" and response.headers["Content-Type"] != "application/octet-stream":
            sys.exit("the door sent a page instead of the file")
        return response.read()


paths = sys.stdin.read().splitlines()
if action == "read":
    sys.stdout.buffer.write(send_request(argument))
elif action == "stage":
    body = {"files": [{"path": path, "diskLifetime": "PT1S"} for path in paths]}
    assert json.loads(send_request(f"/api/v1/stage/{argument}", body)) == {"requestId": argument}
elif action == "release":
    send_request(f"/api/v1/release/{argument}", {"paths": paths})
else:
    if action == "cancel":
        send_request(f"/api/v1/stage/{argument}/cancel", {"paths": paths})
    files = json.loads(send_request(f"/api/v1/stage/{argument}"))["files"]
    print(*(file["path"] for file in files if file["onDisk"]), sep="\n")
