/*
 * The one program of the lab's Linux guest. It writes to its memory and its disk all the time, and
 * answers each byte on its serial port with Y if both are right, or else N. Bytes that come while it
 * boots are lost.
 *
 * The kernel's command line gives filled_pct, how much of the free memory to use; hot_pages, how
 * many pages are written to; and pages_per_s. The first word of a page counts the writes to it, and
 * its other words hold its number. The disk's first block holds the count of all writes, and is
 * read back past every cache before it is written again.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <termios.h>
#include <unistd.h>

enum { PAGE = 4096, WORDS = PAGE / 8, TICK_MS = 10, TICKS_A_DISK_WRITE = 5, COMPRESSED_MODULE = 4 };

static uint64_t (*memory)[WORDS];
static uint64_t block[WORDS] __attribute__((aligned(PAGE)));
static uint64_t writes, writes_on_disk;
static long pages;
static int disk, disk_is_right = 1;

static long setting(const char *name) { return atol(getenv(name)); }

/* They are named 0, 1 and so on, in the order that they need. */
static void load_modules(void) {
  for (int i = 0;; i++) {
    char name[16];
    snprintf(name, sizeof name, "/%d", i);
    int file = open(name, O_RDONLY);
    if (file < 0) return;
    if (syscall(SYS_finit_module, file, "", 0)) syscall(SYS_finit_module, file, "", COMPRESSED_MODULE);
  }
}

static void use_disk(void) {
  disk_is_right &= pread(disk, block, PAGE, 0) == PAGE && block[0] == writes_on_disk;
  block[0] = writes_on_disk = writes;
  disk_is_right &= pwrite(disk, block, PAGE, 0) == PAGE;
}

static int memory_is_right(void) {
  uint64_t counted = 0;
  for (long page = 0; page < pages; page++) {
    counted += memory[page][0];
    for (int word = 1; word < WORDS; word++) {
      if (memory[page][word] != (uint64_t) page + 1) return 0;
    }
  }
  return counted == writes;
}

int main(void) {
  mkdir("/dev", 0755);
  mount("dev", "/dev", "devtmpfs", 0, NULL);
  load_modules();
  disk = open("/dev/vda", O_RDWR | O_DIRECT | O_SYNC);
  struct pollfd port = {.fd = open("/dev/ttyS0", O_RDWR | O_NOCTTY), .events = POLLIN};
  struct termios raw;
  tcgetattr(port.fd, &raw);
  cfmakeraw(&raw);
  tcsetattr(port.fd, TCSANOW, &raw);

  struct sysinfo machine;
  sysinfo(&machine);
  pages = machine.freeram * machine.mem_unit / PAGE * setting("filled_pct") / 100 + 1;
  memory = aligned_alloc(PAGE, pages * PAGE);
  for (long page = 0; page < pages; page++) {
    for (int word = 0; word < WORDS; word++) memory[page][word] = word ? page + 1 : 0;
  }
  long hot = setting("hot_pages") < pages ? setting("hot_pages") : pages;
  long pages_per_s = setting("pages_per_s"), owed = 0;

  tcflush(port.fd, TCIFLUSH);
  for (long tick = 0;; tick++) {
    for (owed += pages_per_s * TICK_MS; owed >= 1000; owed -= 1000) {
      memory[random() % hot * (pages / hot)][0]++;
      writes++;
    }
    if (tick % TICKS_A_DISK_WRITE == 0) use_disk();
    char question;
    if (poll(&port, 1, TICK_MS) > 0 && read(port.fd, &question, 1) == 1) {
      use_disk();
      if (write(port.fd, disk_is_right && memory_is_right() ? "Y" : "N", 1) != 1) return 1;
    }
  }
}
