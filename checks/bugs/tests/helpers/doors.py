"""A program that passes connections on. Each argument is `FD:PORT`: a listening socket, and where its callers go."""

import asyncio
import contextlib
import functools
import socket
import sys


async def carry(reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(1 << 18):
            writer.write(data)
            await writer.drain()


async def serve(port, reader, writer):
    writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with contextlib.suppress(OSError), contextlib.closing(writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))


async def main():
    for door in sys.argv[1:]:
        fd, port = map(int, door.split(":"))
        await asyncio.start_server(functools.partial(serve, port), sock=socket.socket(fileno=fd))
    await asyncio.Event().wait()


asyncio.run(main())
