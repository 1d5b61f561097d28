"""A PostgreSQL data directory with WAL segments of 1 MiB, and no server."""

import os
import re
import shutil
import subprocess
from pathlib import Path


class SingleUserDatabase:
    def __init__(self, directory: Path) -> None:
        script = Path(__file__).parents[4] / "scripts/find-postgres.sh"
        self.bin_directory = Path(subprocess.check_output([script], text=True).strip())
        self.directory = directory
        self.user = "nobody" if os.geteuid() == 0 else None
        if self.user:
            shutil.chown(directory, self.user)
        self.run_program("initdb", "--no-sync", "--wal-segsize=1", "--data-checksums", ".")

    def run_program(self, name: str, *arguments: str, input_text: str = "") -> str:
        return subprocess.run(
            [self.bin_directory / name, *arguments], input=input_text, user=self.user,
            cwd=self.directory, env={"LC_ALL": "C"}, capture_output=True, text=True,
            check=True).stdout

    def run_sql(self, statements: str) -> None:
        self.run_program(
            "postgres", "--single", "-F", "-D", str(self.directory), "--exit_on_error=on",
            "--wal_compression=lz4", "--wal_level=logical", "--wal_keep_size=1GB", "postgres",
            input_text=statements)

    def read_control_data(self) -> dict[str, str]:
        return dict(re.findall(r"(?m)^(.*?): *(.*)$", self.run_program("pg_controldata", ".")))
