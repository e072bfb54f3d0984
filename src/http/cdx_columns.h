#pragma once

#include <string_view>
#include <vector>

#include "client/json.h"

namespace prefixsort {

// All that a CDX line may have after its timestamp, by pywb's names.
const std::vector<std::string_view>& cdx_column_names();

// The fields in what follows a CDX line's timestamp, or null if no known layout fits.
Json parse_cdx_columns(std::string_view text);

}  // namespace prefixsort
