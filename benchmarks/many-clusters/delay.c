// A library for LD_PRELOAD that adds 1 ms to each direction of every outgoing TCP connection, for
// kernels without netem. connect() is redirected to a relay of two threads in the same process.
// It connects synchronously and ignores the source address, so it suits only runs without faults.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { DELAY_NANOS = 1000000, MAX_CHUNK_BYTES = 65536, STACK_BYTES = 256 * 1024 };

struct chunk {
  struct chunk *next;
  long due_nanos;
  long length;
  char bytes[];
};

static long get_nanos(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000L + now.tv_nsec;
}

// Copies sockets[0] to sockets[1]. A chunk of length 0 is the end of the stream.
static void *relay_bytes(void *argument) {
  int *sockets = argument;
  struct pollfd input = {.fd = sockets[0], .events = POLLIN};
  struct chunk *first = NULL, *last = NULL;
  char buffer[MAX_CHUNK_BYTES];
  while (first || input.fd >= 0) {
    struct timespec timeout = {.tv_nsec = first ? first->due_nanos - get_nanos() : 0};
    if (first && timeout.tv_nsec <= 0) {
      struct chunk *chunk = first;
      first = chunk->next;
      if (send(sockets[1], chunk->bytes, chunk->length, MSG_NOSIGNAL) <= 0) {
        shutdown(sockets[1], SHUT_WR);
      }
      free(chunk);
    } else if (ppoll(&input, 1, first ? &timeout : NULL, NULL) > 0) {
      long length = recv(input.fd, buffer, sizeof buffer, 0);
      if (length <= 0) {
        length = 0;
        input.fd = -1;
      }
      struct chunk *chunk = malloc(sizeof *chunk + length);
      *chunk = (struct chunk){.due_nanos = get_nanos() + DELAY_NANOS, .length = length};
      memcpy(chunk->bytes, buffer, length);
      last = *(first ? &last->next : &first) = chunk;
    }
  }
  close(sockets[0]);
  close(sockets[1]);
  free(sockets);
  return NULL;
}

static void start_relay(int source, int destination) {
  int *sockets = malloc(2 * sizeof *sockets);
  sockets[0] = fcntl(source, F_DUPFD_CLOEXEC, 0);
  sockets[1] = fcntl(destination, F_DUPFD_CLOEXEC, 0);
  setsockopt(destination, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, STACK_BYTES);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  if ((errno = pthread_create(&(pthread_t){0}, &attributes, relay_bytes, sockets)) != 0) {
    perror("delay.c: cannot start a relay");
    abort();
  }
}

int connect(int client, const struct sockaddr *address, socklen_t length) {
  int protocol = 0;
  getsockopt(client, SOL_SOCKET, SO_PROTOCOL, &protocol, &(socklen_t){sizeof protocol});
  int family = address->sa_family;
  if (protocol != IPPROTO_TCP || (family != AF_INET && family != AF_INET6)) {
    return syscall(SYS_connect, client, address, length);
  }
  int server = socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (syscall(SYS_connect, server, address, length) != 0) {
    int error = errno;
    close(server);
    errno = error;
    return -1;
  }
  // The relay listens on the connection's local address. Both families have the port at one offset.
  struct sockaddr_in6 relay_address;
  getsockname(server, (struct sockaddr *)&relay_address, &length);
  relay_address.sin6_port = 0;
  int listener = socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (bind(listener, (struct sockaddr *)&relay_address, length) != 0 ||
      listen(listener, 1) != 0 ||
      getsockname(listener, (struct sockaddr *)&relay_address, &length) != 0 ||
      (syscall(SYS_connect, client, &relay_address, length) != 0 && errno != EINPROGRESS)) {
    perror("delay.c: cannot connect to a relay");
    abort();
  }
  int accepted = accept4(listener, NULL, NULL, SOCK_CLOEXEC);
  start_relay(accepted, server);
  start_relay(server, accepted);
  close(listener);
  close(accepted);
  close(server);
  return 0;
}
