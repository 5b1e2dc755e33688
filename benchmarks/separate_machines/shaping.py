"""Limits each site's two rates in the kernel, by its sockets' local ports. Needs root."""

import subprocess

PORTS_PER_SITE = 128
_FIRST_PORT = 2**15
_MAX_SITE_COUNT = (2**16 - _FIRST_PORT) // PORTS_PER_SITE
_INGRESS_DEVICE = "secagg-ingress"
_QUEUE_SECONDS = 0.25


def get_first_port(local_index):
    return _FIRST_PORT + local_index * PORTS_PER_SITE


def get_segment_bytes(link):
    """Return a TCP segment size that takes 10 ms: large segments save a tunnel's CPU."""
    return int(min(max(min(link.up_mbps, link.down_mbps) * 1e6 / 8 / 100, 1448), 32_000))


def remove_shaping(device):
    """Remove the limits of an earlier run on this machine, if it has any."""
    if subprocess.run(["ip", "link", "show", _INGRESS_DEVICE], capture_output=True).returncode == 0:
        for parent in ("ingress", "root"):
            subprocess.run(["tc", "qdisc", "del", "dev", device, parent], check=False)
        subprocess.run(["ip", "link", "del", _INGRESS_DEVICE], check=True)


def shape_links(device, links):
    """Site i of this machine has `links[i]`. Traffic of other ports is not limited."""
    if len(links) > _MAX_SITE_COUNT:
        raise ValueError(f"{len(links)} sites on one machine, expected at most {_MAX_SITE_COUNT}")
    remove_shaping(device)
    subprocess.run(["ip", "link", "add", _INGRESS_DEVICE, "up", "type", "ifb"], check=True)
    commands = [
        f"qdisc add dev {device} ingress",
        f"filter add dev {device} ingress protocol ip u32 match u32 0 0 "
        f"action mirred egress redirect dev {_INGRESS_DEVICE}",
    ]
    for name, field in ((device, "sport"), (_INGRESS_DEVICE, "dport")):
        commands.append(f"qdisc replace dev {name} root handle 1: htb")
        for index, link in enumerate(links):
            mbps = link.up_mbps if field == "sport" else link.down_mbps
            class_id, queue_bytes = f"1:{index + 1:x}", int(mbps * 1e6 / 8 * _QUEUE_SECONDS)
            commands += [
                f"class add dev {name} parent 1: classid {class_id} htb rate {mbps}mbit "
                f"quantum 60000 burst {queue_bytes // 25} cburst {queue_bytes // 25}",
                f"qdisc add dev {name} parent {class_id} bfifo limit {max(queue_bytes, 2**17)}",
                f"filter add dev {name} parent 1: protocol ip prio 1 u32 match ip {field} "
                f"{get_first_port(index)} {2**16 - PORTS_PER_SITE:#x} flowid {class_id}",
            ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)
