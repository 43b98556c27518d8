"""An HTTP upload that follows a door's redirect to its pool before it sends the body, which urllib3 cannot do."""

import asyncio
import ssl
from collections.abc import AsyncIterator, Iterable
from urllib.parse import urljoin, urlsplit

import aiohttp
from yarl import URL

from costage.tape.drive import FileUnavailableError

_MAX_REDIRECT_COUNT = 5


async def put_file(
    url: str, headers: dict[str, str], chunks: Iterable[bytes], tls_context: ssl.SSLContext, timeout: float
) -> tuple[int, bytes]:
    """Return the final status and the start of its body. An error of `chunks` passes unchanged."""
    loop, has_started = asyncio.get_running_loop(), False
    source_errors: list[Exception] = []

    async def iterate_body() -> AsyncIterator[bytes]:
        nonlocal has_started
        has_started = True
        try:
            for chunk in chunks:  # This blocks the loop, so the timeout does not apply to the source.
                deadline.reschedule(loop.time() + timeout)
                yield chunk
        except Exception as error:
            source_errors.append(error)
            raise

    location, session = url, aiohttp.ClientSession(timeout=aiohttp.ClientTimeout())
    try:
        async with (
            session,
            asyncio.timeout(timeout) as deadline,
        ):
            for _ in range(_MAX_REDIRECT_COUNT):
                async with session.put(
                    URL(location, encoded=True),
                    data=iterate_body(),
                    headers=headers,
                    expect100=True,
                    allow_redirects=False,
                    ssl=tls_context,
                ) as response:
                    if has_started or response.status // 100 != 3 or "Location" not in response.headers:
                        return response.status, await response.content.read(1000)
                    location = urljoin(location, response.headers["Location"])
                    response.close()  # The door may still expect the body on this connection.
                # dCache and EOS authorize the request to a pool through its URL.
                if urlsplit(location)[:2] != urlsplit(url)[:2]:
                    headers = {name: value for name, value in headers.items() if name != "Authorization"}
    except (aiohttp.ClientError, OSError, ValueError) as error:
        if source_errors:
            raise source_errors[0] from None
        # The text of an error may have the URL of a redirect, whose query is a credential.
        raise FileUnavailableError(f"PUT {url} failed: {type(error).__name__} {str(error).partition('?')[0]}") from None
    raise FileUnavailableError(f"PUT {url} was redirected more than {_MAX_REDIRECT_COUNT} times")
