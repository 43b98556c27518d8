import re
import tomllib

from costage.model.versions import RELEASE


def test_wheel_has_the_version_that_the_changelog_and_the_installation_steps_name(pytestconfig):
    root = pytestconfig.rootpath
    version = tomllib.loads((root / "pyproject.toml").read_text())["project"]["version"]
    assert version == RELEASE
    assert re.findall(r"^## (?!Unreleased$)(\S+)", (root / "CHANGELOG.md").read_text(), re.MULTILINE)[0] == version
    assert set(re.findall(r"costage-([\d.]+)-py3", (root / "docs/deployment.md").read_text())) == {version}
