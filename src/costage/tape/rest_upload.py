"""An HTTP upload that follows a door's redirect to its pool before it sends the body.

urllib3 does not wait for `100 Continue`, and aiohttp refuses XRootD's, which has `Connection: Close`.
"""

import contextlib
import http.client
import ssl
from collections.abc import Iterable
from urllib.parse import urljoin, urlsplit

from costage.tape.drive import FileUnavailableError

_MAX_REDIRECT_COUNT = 5
_MAX_LINE_LENGTH = 8192


def _start_request(
    connection: http.client.HTTPConnection, target: str, headers: dict[str, str]
) -> tuple[int, str, bytes]:
    """Send the headers, and return the first response's status, its `Location`, and its status line."""
    connection.putrequest("PUT", target)
    for name, value in headers.items():
        connection.putheader(name, value)
    if headers["Content-Length"] != "0":  # XRootD would close the connection.
        connection.putheader("Expect", "100-continue")
    connection.endheaders()
    # Without a buffer, which could take the start of the final response.
    with connection.sock.makefile("rb", buffering=0) as stream:
        line = stream.readline(_MAX_LINE_LENGTH)
        return int(line.partition(b" ")[2][:3]), http.client.parse_headers(stream).get("Location", ""), line


def put_file(
    url: str, headers: dict[str, str], chunks: Iterable[bytes], tls_context: ssl.SSLContext, timeout: float
) -> tuple[int, bytes]:
    """Return the final status, and a text that explains it. The errors of `chunks` pass unchanged."""
    location = url
    try:
        for _ in range(_MAX_REDIRECT_COUNT):
            scheme, host, path, query, _ = urlsplit(location)
            # dCache and EOS authorize the request to a pool through its URL.
            if (scheme, host) != urlsplit(url)[:2]:
                headers = {name: value for name, value in headers.items() if name != "Authorization"}
            connection = (
                http.client.HTTPSConnection(host, timeout=timeout, context=tls_context)
                if scheme == "https"
                else http.client.HTTPConnection(host, timeout=timeout)
            )
            with contextlib.closing(connection):
                status, redirect, line = _start_request(connection, f"{path}?{query}" if query else path, headers)
                if status == http.client.CONTINUE:
                    for chunk in chunks:
                        connection.send(chunk)
                    with connection.getresponse() as response:
                        return response.status, response.read(1000)
            if status // 100 != 3 or not redirect:
                return status, line
            location = urljoin(location, redirect)
    except (http.client.HTTPException, OSError, ValueError) as error:
        # The text of an error may have the URL of a redirect, whose query is a credential.
        raise FileUnavailableError(f"PUT {url} failed: {repr(error).partition('?')[0]}") from None
    raise FileUnavailableError(f"PUT {url} was redirected more than {_MAX_REDIRECT_COUNT} times")
