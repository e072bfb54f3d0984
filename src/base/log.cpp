#include "base/log.h"

#include <cstdio>
#include <nlohmann/json.hpp>

#include "base/clock.h"

namespace prefixsort {

void write_log(std::string_view event, std::string_view message) {
  const nlohmann::ordered_json record = {{"unix_ms", unix_ms()}, {"event", event}, {"message", message}};
  const std::string line = record.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
  // A full disk must not turn a log line into a failure.
  static_cast<void>(std::fwrite(line.data(), 1, line.size(), stderr));
}

}  // namespace prefixsort
