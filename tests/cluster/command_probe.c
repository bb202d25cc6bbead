// A command for tests of `neap exec`. Its first argument selects an action.
#define _GNU_SOURCE
#include <fcntl.h>
#include <math.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define REPORT(name, call) printf("%s %s\n", name, (call) >= 0 ? "allowed" : "refused")

// Tries to use what the test has prepared outside: a directory with `file` and two sockets, and a process.
static void probe_sandbox(const char* image_file, const char* directory, pid_t process) {
  chdir(directory);
  REPORT("read", open("file", O_RDONLY));
  REPORT("write", open("file", O_WRONLY));
  REPORT("list", open(".", O_RDONLY));
  REPORT("create", open("new", O_WRONLY | O_CREAT, 0600));
  REPORT("link", link("file", "link"));
  REPORT("truncate", truncate("file", 1));
  REPORT("write_image", open(image_file, O_WRONLY));
  REPORT("truncate_image", open(image_file, O_RDONLY | O_TRUNC));
  chmod("file", 0777);
  utimensat(AT_FDCWD, "file", NULL, 0);
  REPORT("rename", rename("file", "renamed"));
  REPORT("internet_socket", socket(AF_INET, SOCK_STREAM, 0));
  struct sockaddr_un address = {AF_UNIX, "stream"};
  REPORT("connect", connect(socket(AF_UNIX, SOCK_STREAM, 0), (struct sockaddr*)&address, sizeof address));
  int pair[2] = {-1, -1};
  socketpair(AF_UNIX, SOCK_DGRAM, 0, pair);
  strcpy(address.sun_path, "datagram");
  REPORT("send_datagram", sendto(pair[0], "", 1, 0, (struct sockaddr*)&address, sizeof address));
  REPORT("kill", kill(process, SIGCONT));
  REPORT("tgkill", syscall(SYS_tgkill, process, process, SIGCONT));
  REPORT("set_owner", fcntl(STDOUT_FILENO, F_SETOWN, process));
  REPORT("pidfd", syscall(SYS_pidfd_open, process, 0));
  REPORT("priority", setpriority(PRIO_PROCESS, process, 19));
  struct rlimit limit = {0, 0};
  REPORT("limit", prlimit(process, RLIMIT_CORE, &limit, NULL));
  char path[64];
  sprintf(path, "/proc/%d/environ", process);
  REPORT("process_environment", open(path, O_RDONLY));
  REPORT("new_session", setsid());
}

static void* wait_briefly(void* semaphore) {
  usleep(100000);
  sem_post(semaphore);
  return NULL;
}

static void print_machine_state(void) {
  unsigned long numbers[2];
  for (int index = 0; index < 2; ++index) {
    fflush(stdout);
    if (fork() == 0) {
      getrandom(&numbers[index], sizeof numbers[index], 0);
      exit(printf("random %lu\n", numbers[index]) < 0);
    }
    wait(NULL);
  }
  printf("time %ld\nclock %ld\naddress %p\ncores %ld\n", time(NULL), clock(), malloc(1), sysconf(_SC_NPROCESSORS_ONLN));
  // A wait with a timeout still lasts until the other thread is done.
  sem_t semaphore;
  sem_init(&semaphore, 0, 0);
  pthread_t thread;
  struct timespec deadline = {time(NULL) + 600, 0};
  pthread_create(&thread, NULL, wait_briefly, &semaphore);
  printf("wait %d\n", sem_timedwait(&semaphore, &deadline));
  double sum = 0;
  for (int index = 1; index < 200000; ++index) {
    const double value = exp(index * 1e-4) + sin(index) + pow(index, 0.3);
    unsigned long bits;
    memcpy(&bits, &value, sizeof bits);
    sum += bits % 1000;
  }
  printf("math %.0f\n", sum);
}

int main(int count, char** arguments) {
  const char* action = arguments[1];
  if (strcmp(action, "sandbox") == 0) {
    probe_sandbox(arguments[4], arguments[2], atoi(arguments[3]));
  } else if (strcmp(action, "state") == 0) {
    print_machine_state();
  } else if (strcmp(action, "sleep") == 0) {
    // The child outlives its parent unless it is killed.
    if (fork() == 0) {
      pause();
    }
    usleep(atof(arguments[2]) * 1e6);
    puts(arguments[2]);
  } else if (strcmp(action, "allocate") == 0) {
    const size_t size = atol(arguments[2]) << 20;
    volatile char* memory = malloc(size);
    for (size_t offset = 0; offset < size; offset += 4096) {
      memory[offset] = 1;
    }
    sleep(size > 0 ? 600 : 0);
  } else if (strcmp(action, "irreproducible") == 0) {
    char bytes[16];
    read(open("/dev/urandom", O_RDONLY), bytes, sizeof bytes);
    write(open("noise.bin", O_WRONLY | O_CREAT, 0600), bytes, sizeof bytes);
  }
  return count < 2;
}
