"""Other programs, which die with the tool."""
import asyncio
import os
from asyncio.subprocess import PIPE, STDOUT

TIED = ["setpriv", "--pdeathsig", "KILL"]


class SetupError(Exception):
    """The run could not be made. It says nothing about Keel's promises."""


async def shell(*command, stdin=""):
    process = await asyncio.create_subprocess_exec(*TIED, *command, stdin=PIPE, stdout=PIPE, stderr=STDOUT)
    output, _ = await process.communicate(stdin.encode())
    if process.returncode:
        raise SetupError(f"{os.path.basename(command[0])} {' '.join(command[1:])}: {output.decode().strip()}")
    return output.decode()
