#include "base/error.h"

#include <cstdlib>
#include <system_error>

#include "base/log_text.h"

namespace prefixsort {

std::string describe_errno(int number) { return std::generic_category().message(number); }

void abort_on_bug(const char* claim, std::source_location where) {
  write_log_text(
      fmt::format("prefixsort: bug at {}:{}: expected that {}\n", where.file_name(), where.line(), claim));
  std::abort();
}

}  // namespace prefixsort
