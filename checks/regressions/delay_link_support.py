"""A link with a fixed round-trip time between two network namespaces, from TUN devices. Requires root and `cc`."""

import subprocess
from pathlib import Path

from harness import require_condition, run_tool
from network_support import Namespace, get_backbone

LOCAL_IP_ADDRESS = "10.50.0.1"
REMOTE_IP_ADDRESS = "10.60.0.1"
RELAY_SOURCE = """
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

#define CAPACITY 32768
static struct { long due_ms; int descriptor, length; char bytes[1500]; } queue[CAPACITY];

static long get_time_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

/* Arguments: the one-way delay in ms, and the packet loss in parts per thousand. */
int main(int count, char **arguments) {
    struct pollfd devices[2];
    for (int index = 0; index < 2; index++) {
        struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
        sprintf(request.ifr_name, "delay%d", index);
        devices[index] = (struct pollfd){open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN};
        if (ioctl(devices[index].fd, TUNSETIFF, &request)) return 1;
    }
    puts("ready");
    fflush(stdout);
    for (unsigned head = 0, tail = 0;;) {
        poll(devices, 2, head == tail ? -1 : 1);
        for (int index = 0; index < 2; index++) {
            while (tail - head < CAPACITY) {
                typeof(queue[0]) *packet = &queue[tail % CAPACITY];
                if ((packet->length = read(devices[index].fd, packet->bytes, 1500)) <= 0) break;
                packet->due_ms = get_time_ms() + atoi(arguments[1]);
                packet->descriptor = devices[1 - index].fd;
                tail += rand() % 1000 >= atoi(arguments[2]);
            }
        }
        for (; head != tail && queue[head % CAPACITY].due_ms <= get_time_ms(); head++)
            write(queue[head % CAPACITY].descriptor, queue[head % CAPACITY].bytes, queue[head % CAPACITY].length);
    }
}
"""


def create_remote_host(round_trip_ms: int, loss_per_thousand: int = 0) -> Namespace:
    """Returns a namespace with 10.60.0.0/16. The script's own namespace gets 10.50.0.0/16."""
    Path("relay.c").write_text(RELAY_SOURCE)
    run_tool("cc", "-O1", "-w", "-o", "relay", "relay.c")
    relay = subprocess.Popen(["./relay", str(round_trip_ms // 2), str(loss_per_thousand)], stdout=subprocess.PIPE)
    require_condition(relay.stdout.readline(), "the relay created no TUN devices")
    local, remote = get_backbone(), Namespace()
    local.run_commands(f"ip link set delay1 netns {remote.process_id}")
    for host, device, own_prefix, other_prefix in (
        (local, "delay0", "10.50", "10.60"),
        (remote, "delay1", "10.60", "10.50"),
    ):
        host.run_commands(
            f"ip address add {own_prefix}.0.1/32 dev {device}",
            f"ip link set {device} txqueuelen 20000 up",
            f"ip route add {other_prefix}.0.0/16 dev {device}",
            f"ip route add local {own_prefix}.0.0/16 dev lo",
        )
    return remote
