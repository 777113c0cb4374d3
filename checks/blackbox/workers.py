"""Background threads that repeat a step."""

import contextlib
import random
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

Step = Callable[[random.Random], None]


@contextlib.contextmanager
def repeat_steps(steps: list[Step], delay_s: float, generator: random.Random) -> Iterator[threading.Event]:
    """Repeats each step on its own thread. The exit, or setting the yielded event, starts no further step."""
    stop_event = threading.Event()

    def repeat_step(step: Step, seed: float) -> None:
        step_generator = random.Random(seed)
        while not stop_event.wait(delay_s):
            step(step_generator)

    with ThreadPoolExecutor(len(steps)) as executor:
        futures = [executor.submit(repeat_step, step, generator.random()) for step in steps]
        try:
            yield stop_event
        finally:
            stop_event.set()
        for future in futures:
            future.result()
