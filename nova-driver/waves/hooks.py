"""Puts the driver's steps around those of Nova's compute manager, which has no public way to be extended."""
import functools
from collections.abc import Callable
from typing import Any


def around(owner: Any, name: str, step: Callable[..., Any]) -> None:
    """Has `step` called in place of that method, which it gets as its first argument."""
    setattr(owner, name, functools.partial(step, getattr(owner, name)))


def peer(manager: Any, context: Any, host: str) -> Any:
    """A client for the steps that the driver has added to that host's manager."""
    return manager.compute_rpcapi.router.client(context).prepare(server=host)
