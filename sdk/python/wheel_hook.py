"""The wheel holds a native module on the stable ABI: it suits CPython from 3.11, on this platform alone."""

import os
import re
import subprocess
import sysconfig
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class NativeModule(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, object]) -> None:
        if not Path(self.root, "circlestore/generated/native.abi3.so").exists():
            environment = {**os.environ, "RELEASE_PACKAGES": "python"}
            subprocess.run([Path(self.root, "build"), "native"], env=environment, check=True)
        build_data["pure_python"] = False
        build_data["tag"] = "cp311-abi3-" + re.sub(r"[-.]", "_", sysconfig.get_platform())
