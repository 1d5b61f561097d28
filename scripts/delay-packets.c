// Reflects every packet of a TUN device after a fixed delay. Usage: delay-packets DEVICE MICROSECONDS
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

#define QUEUE_LENGTH 65536

static struct { long due_nanos; ssize_t length; char *bytes; } queue[QUEUE_LENGTH];

static long get_nanos(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000L + now.tv_nsec;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 3) return 2;
  int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
  strncpy(request.ifr_name, arguments[1], IFNAMSIZ - 1);
  if (device < 0 || ioctl(device, TUNSETIFF, &request) < 0) { perror("TUNSETIFF"); return 1; }
  long delay_nanos = atol(arguments[2]) * 1000;
  prctl(PR_SET_TIMERSLACK, 1);
  setpriority(PRIO_PROCESS, 0, -19);
  static char buffer[65536];
  for (unsigned long head = 0, tail = 0;;) {
    ssize_t length;
    while (tail - head < QUEUE_LENGTH && (length = read(device, buffer, sizeof buffer)) > 0) {
      unsigned long index = tail++ % QUEUE_LENGTH;
      queue[index].due_nanos = get_nanos() + delay_nanos;
      queue[index].length = length;
      queue[index].bytes = memcpy(malloc(length), buffer, length);
    }
    for (; head < tail && queue[head % QUEUE_LENGTH].due_nanos <= get_nanos(); head++) {
      unsigned long index = head % QUEUE_LENGTH;
      if (write(device, queue[index].bytes, queue[index].length) < 0) perror("write");
      free(queue[index].bytes);
    }
    long wait_nanos = head < tail ? queue[head % QUEUE_LENGTH].due_nanos - get_nanos() : 999999999;
    struct timespec timeout = {0, wait_nanos < 0 ? 0 : wait_nanos};
    ppoll(&(struct pollfd){device, POLLIN, 0}, 1, &timeout, NULL);
  }
}
