"""A barrier at which each host sends one JSON value to the driver."""

import json
import socket
from contextlib import ExitStack
from typing import Any

from layout import wait_until

# The driver arrives only after the jobs of its phase.
TIMEOUT_SECONDS = 1800


def receive_values(port: int, sender_count: int) -> list[Any]:
    """Releases the senders once all have arrived."""
    with ExitStack() as connections:
        # The listener closes first, so that no sender's next value reaches this barrier.
        with socket.create_server(("", port), backlog=sender_count) as listener:
            listener.settimeout(TIMEOUT_SECONDS)
            senders = [connections.enter_context(listener.accept()[0]) for _ in range(sender_count)]
        values = []
        for sender in senders:
            with sender.makefile() as stream:
                values.append(json.load(stream))
        return values


def send_value(address: tuple[str, int], value: Any) -> None:
    """Returns when the driver releases the barrier."""

    def connect() -> socket.socket:
        return socket.create_connection(address, TIMEOUT_SECONDS)

    with wait_until(connect, f"the barrier at {address}", TIMEOUT_SECONDS) as connection:
        connection.sendall(json.dumps(value).encode())
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)
