import pytest

from shoal.deploy.etcd_config import etcd_program
from shoal.runtime.errors import CommandError


@pytest.fixture
def installed(tmp_path, monkeypatch):
    def install(version):
        (program := tmp_path / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
        program.chmod(0o755)
        monkeypatch.setenv("PATH", str(tmp_path))
        return str(program)

    return install


@pytest.mark.parametrize("version", ["3.3.27", "3.4.22", "3.5.0", "3.5.1", "3.5.2", "3.5.5"])
def test_an_unsafe_etcd_is_refused_by_its_version(installed, version):
    installed(version)
    with pytest.raises(CommandError, match=f"is etcd {version}"):
        etcd_program()


@pytest.mark.parametrize("version", ["3.4.23", "3.4.37", "3.5.6", "3.5.16", "3.6.0"])
def test_a_safe_etcd_is_used(installed, version):
    program = installed(version)
    assert etcd_program() == program
