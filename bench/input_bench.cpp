// Lists the files that a pattern matches, reads their lines on one core, and prints time and memory.
#include <sys/resource.h>

#include "base/clock.h"
#include "base/error.h"
#include "input/listing/listing.h"

namespace prefixsort {
namespace {

void measure(const std::string& pattern) {
  const int64_t start_ms = steady_ms();
  const Listing listing({std::filesystem::absolute(pattern)}, {"/"}, std::filesystem::temp_directory_path());
  const int64_t listed_ms = steady_ms();
  LineReader reader(listing.shares({0}, 1));
  std::string buffer(size_t{2} << 20, '\0');
  uint64_t bytes = 0;
  while (const size_t size = reader.read(buffer.data(), buffer.size())) bytes += size;
  const int64_t read_ms = std::max<int64_t>(1, steady_ms() - listed_ms);
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  fmt::print("{} files listed in {} ms; {} bytes of lines read in {} ms ({} MB/s); peak memory {} KiB\n",
             listing.files(), listed_ms - start_ms, bytes, read_ms, bytes / 1000 / read_ms, usage.ru_maxrss);
}

}  // namespace
}  // namespace prefixsort

int main(int argc, char** argv) {
  if (argc != 2) {
    fmt::print(stderr, "usage: input_bench PATTERN\n");
    return 2;
  }
  prefixsort::measure(argv[1]);
}
