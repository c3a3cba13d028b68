// Gives each node a link with a rate and a delay, because some kernels lack netem. It reads the packets of
// the TUN device shaper0, and writes them back when they are due. The source port names the node.
// Usage: shaper MEGABITS_PER_SECOND ONE_WAY_MICROSECONDS
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { NODE_COUNT = 10, PORTS_PER_NODE = 100, QUEUE_LENGTH = 4096, MTU = 1500, ETHERNET_BYTES = 38, BATCH_SIZE = 32 };
static const long NANOS_PER_SECOND = 1000000000;

struct packet {
  long due_nanos;
  long length;
  unsigned char bytes[MTU];
};

static struct link {
  long idle_nanos, head, tail;
  struct packet queue[QUEUE_LENGTH];
} links[NODE_COUNT];

static long get_nanos(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * NANOS_PER_SECOND + now.tv_nsec;
}

// Drops the packet if its link's queue is full.
static void add_packet(struct packet *packet, long megabits, long delay_nanos) {
  const unsigned char *udp_header = packet->bytes + 4 * (packet->bytes[0] & 15);
  struct link *link = &links[(udp_header[0] << 8 | udp_header[1]) / PORTS_PER_NODE % NODE_COUNT];
  if (link->tail - link->head < QUEUE_LENGTH) {
    long now_nanos = get_nanos();
    long start_nanos = link->idle_nanos > now_nanos ? link->idle_nanos : now_nanos;
    link->idle_nanos = start_nanos + (packet->length + ETHERNET_BYTES) * 8000 / megabits;
    packet->due_nanos = link->idle_nanos + delay_nanos;
    link->queue[link->tail++ % QUEUE_LENGTH] = *packet;
  }
}

// Returns the time until the next packet is due.
static long write_due_packets(int tun) {
  long wait_nanos = NANOS_PER_SECOND / 2;
  for (struct link *link = links; link < links + NODE_COUNT; link++) {
    for (; link->head < link->tail; link->head++) {
      struct packet *packet = &link->queue[link->head % QUEUE_LENGTH];
      long remaining_nanos = packet->due_nanos - get_nanos();
      if (remaining_nanos > 0) {
        wait_nanos = remaining_nanos < wait_nanos ? remaining_nanos : wait_nanos;
        break;
      }
      if (write(tun, packet->bytes, packet->length) < 0) perror("write shaper0");
    }
  }
  return wait_nanos;
}

int main(int argc, char **argv) {
  if (argc != 3) {
    fputs("usage: shaper MEGABITS_PER_SECOND ONE_WAY_MICROSECONDS\n", stderr);
    return 2;
  }
  long megabits = atol(argv[1]), delay_nanos = 1000 * atol(argv[2]);
  int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  struct ifreq request = {.ifr_name = "shaper0", .ifr_flags = IFF_TUN | IFF_NO_PI};
  if (ioctl(tun, TUNSETIFF, &request)) {
    perror("TUNSETIFF shaper0");
    return 1;
  }
  for (struct packet packet;;) {
    struct timespec timeout = {0, write_due_packets(tun)};
    ppoll(&(struct pollfd){tun, POLLIN, 0}, 1, &timeout, NULL);
    for (int count = 0; count < BATCH_SIZE && (packet.length = read(tun, packet.bytes, MTU)) > 0; count++) {
      add_packet(&packet, megabits, delay_nanos);
    }
  }
}
