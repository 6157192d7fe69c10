"""A node checks the site's `kubelet_grace_s` against its own kubelet's settings."""

import pytest

from wattlease.runner.kubelet_grace import kubelet_objection


def kubelet(folder, config, *flags):
    """Makes the folder look like a kubelet's in /proc."""
    (folder / "root/more").mkdir(parents=True)
    (folder / "root/config.yaml").write_text(config, "utf-8")
    (folder / "cmdline").write_text(
        "\0".join(["kubelet", "--config=/config.yaml", *flags]), "utf-8"
    )
    return folder


@pytest.mark.parametrize("config", ["", "shutdownGracePeriod: 0s", "evictionMaxPodGracePeriod: -1"])
@pytest.mark.parametrize("declared_s", [None, 0, 200])
def test_a_kubelet_that_gives_no_time_to_save_has_none_to_lose(tmp_path, config, declared_s):
    assert kubelet_objection([kubelet(tmp_path, config)], declared_s) is None


@pytest.mark.parametrize(
    "settings",
    [
        ["evictionMaxPodGracePeriod: 130\nshutdownGracePeriod: 1h"],
        ['{\n\t"shutdownGracePeriod": "2m30s",\n\t"shutdownGracePeriodCriticalPods": "20s"\n}'],
        ["shutdownGracePeriodByPodPriority: [{priority: 0, shutdownGracePeriodSeconds: 130}]"],
        ["evictionMaxPodGracePeriod: 5", "--eviction-max-pod-grace-period", "130"],
        ["evictionMaxPodGracePeriod: 5", "--config-dir", "/more"],
    ],
)
def test_the_site_may_not_count_on_more_time_than_the_kubelet_gives(tmp_path, settings):
    kubelets = [kubelet(tmp_path, *settings)]
    (tmp_path / "root/more/10.conf").write_text("evictionMaxPodGracePeriod: 130", "utf-8")
    for declared_s in (None, 0, 131):
        assert "kubelet_grace_s = 130" in kubelet_objection(kubelets, declared_s)
    assert kubelet_objection(kubelets, 130) is None


@pytest.mark.parametrize("config", [None, "{", "- a list", "evictionMaxPodGracePeriod: long"])
def test_a_kubelet_that_cannot_be_read_needs_the_sites_word(tmp_path, config):
    kubelets = [] if config is None else [kubelet(tmp_path, config)]
    assert "set kubelet_grace_s" in kubelet_objection(kubelets, None)
    assert kubelet_objection(kubelets, 0) is None
    assert kubelet_objection(kubelets, None, has_passed=True) is None
