"""A barrier among machines, which also hands each of them a line from the first."""

import socket
import threading
import time

TIMEOUT_S = 240


class Meeting:
    def __init__(self, host: str, port: int, me: int, parties: int) -> None:
        if me == 0:
            listener = socket.create_server(("", port), backlog=parties)
            threading.Thread(target=_conduct, args=[listener, parties], daemon=True).start()
        self._line = _connect(host, port).makefile("rw")
        print(me, file=self._line, flush=True)

    def meet(self, text: str = "") -> str:
        """Returns the first machine's text, once all have called."""
        print(text, file=self._line, flush=True)
        if not (answer := self._line.readline()):
            raise ConnectionError("another machine has left the benchmark")
        return answer.rstrip("\n")


def _connect(host: str, port: int) -> socket.socket:
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        try:
            return socket.create_connection((host, port), TIMEOUT_S)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def _conduct(listener: socket.socket, parties: int) -> None:
    with listener:
        lines = [listener.accept()[0].makefile("rw") for _ in range(parties)]
    lines.sort(key=lambda line: int(line.readline()))
    while all(texts := [line.readline() for line in lines]):
        # The first machine hears last, since this thread ends with its process.
        for line in reversed(lines):
            print(texts[0], end="", file=line, flush=True)
    for line in lines:
        line.close()
