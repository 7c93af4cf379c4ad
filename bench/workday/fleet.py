"""Where the nodes listen."""

from .options import Options

CATALOG_PORT, FIRST_WORKER_PORT = 7410, 7420


def members(options: Options) -> list[str]:
    """They are far apart in the upgrade's order, as no operator would restart one while another is still down."""
    return [f"{options.hosts[third * len(options.hosts) // 3]}:{CATALOG_PORT}" for third in range(3)]


def workers_of(options: Options, host: str) -> dict[str, str]:
    """Their addresses, by name."""
    return {f"{host}-{number}": f"{host}:{FIRST_WORKER_PORT + number}" for number in range(options.workers)}


def addresses(options: Options) -> list[str]:
    return [address for host in options.hosts for address in workers_of(options, host).values()]
