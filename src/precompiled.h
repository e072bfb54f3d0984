#pragma once

// What most files include, compiled once; see CMakeLists.txt. Each file still includes what it uses.

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <charconv>
#include <chrono>
#include <cmath>
#include <condition_variable>
#include <coroutine>
#include <cstring>
#include <deque>
#include <filesystem>
#include <fstream>
#include <functional>
#include <future>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <nlohmann/json.hpp>
#include <numeric>
#include <optional>
#include <random>
#include <ranges>
#include <set>
#include <source_location>
#include <span>
#include <sstream>
#include <string>
#include <thread>
#include <unordered_map>
#include <variant>
#include <vector>

#include "protocol/messages.pb.h"

// Never called. The templates that these use are instantiated here, and not in each file.
namespace prefixsort::precompiled {

template <typename Json>
std::string use_json() {
  Json value = {{"a", Json::parse(std::string())}, {"b", Json::parse(std::string_view())}};
  value["c"] = {1, uint64_t{1}, 1.0, true, std::string()};
  return value.dump();
}

inline std::string use_templates() {
  return fmt::format("{}{}{}{}{}{}{}{}{}", 1, 1U, 1L, 1UL, 1.0, "", std::string_view(),
                     use_json<nlohmann::json>(), use_json<nlohmann::ordered_json>());
}

}  // namespace prefixsort::precompiled
