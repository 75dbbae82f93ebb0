// Preloaded into the nodes of DiskOperationsTest. One operation on the tables of process P fails or
// hangs while the folder $ACCRETE_FAULTY_DISKS has a file P.OPERATION.fails or P.OPERATION.hangs.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/userfaultfd.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#define REAL(function) ((__typeof__(function) *) dlsym(RTLD_NEXT, #function))

static int has(const char *operation, const char *fault) {
  char flag[PATH_MAX];
  snprintf(flag, sizeof flag, "%s/%d.%s.%s", getenv("ACCRETE_FAULTY_DISKS"), getpid(), operation,
           fault);
  int before = errno;
  int found = access(flag, F_OK) == 0;
  errno = before;
  return found;
}

static int is_stored(const char *path) { return strstr(path, "/store") != NULL; }

static int is_open_in_store(int file) {
  char link[64], path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return file >= 0 && readlink(link, path, sizeof path - 1) > 0 && is_stored(path);
}

static int fails(const char *operation, int applies) {
  while (applies && has(operation, "hangs")) usleep(50000);
  if (!applies || !has(operation, "fails")) return 0;
  errno = EIO;
  return 1;
}

ssize_t pwrite64(int file, const void *from, size_t bytes, off64_t at) {
  return fails("write", is_open_in_store(file)) ? -1 : REAL(pwrite64)(file, from, bytes, at);
}

ssize_t pread64(int file, void *into, size_t bytes, off64_t at) {
  return fails("read", is_open_in_store(file)) ? -1 : REAL(pread64)(file, into, bytes, at);
}

int fsync(int file) { return fails("sync", is_open_in_store(file)) ? -1 : REAL(fsync)(file); }

int rename(const char *from, const char *to) {
  return fails("rename", is_stored(from)) ? -1 : REAL(rename)(from, to);
}

int unlink(const char *path) { return fails("delete", is_stored(path)) ? -1 : REAL(unlink)(path); }

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *into) {
  return fails("stat", is_stored(path)) ? -1 : REAL(statx)(folder, path, flags, mask, into);
}

int statvfs64(const char *path, struct statvfs64 *into) {
  return fails("space", is_stored(path)) ? -1 : REAL(statvfs64)(path, into);
}

struct dirent64 *readdir64(DIR *folder) {
  return fails("list", is_open_in_store(dirfd(folder))) ? NULL : REAL(readdir64)(folder);
}

// Nobody serves the faults of these pages. Where the kernel forbids that, the call itself hangs.
static void *hung_pages(size_t bytes) {
  size_t page = getpagesize(), length = (bytes + page - 1) / page * page;
  void *pages = REAL(mmap64)(NULL, length, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  int faults = syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY);
  struct uffdio_api api = {.api = UFFD_API};
  struct uffdio_register range = {{(size_t) pages, length}, UFFDIO_REGISTER_MODE_MISSING};
  if (ioctl(faults, UFFDIO_API, &api) || ioctl(faults, UFFDIO_REGISTER, &range)) fails("page", 1);
  return pages;
}

void *mmap64(void *address, size_t bytes, int rights, int flags, int file, off64_t at) {
  int applies = rights == PROT_READ && is_open_in_store(file);
  if (fails("map", applies)) return MAP_FAILED;
  if (applies && has("page", "hangs")) return hung_pages(bytes);
  // A page beyond a file's end gives the signal that an unreadable one does.
  if (applies && has("page", "fails")) file = memfd_create("empty", MFD_CLOEXEC);
  return REAL(mmap64)(address, bytes, rights, flags, file, at);
}
