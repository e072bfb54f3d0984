#pragma once

#include <string_view>
#include <vector>

#include "client/json.h"

namespace prefixsort {

// All that a CDX line may have after its timestamp, by pywb's names.
const std::vector<std::string_view>& cdx_column_names();

struct CdxColumns {
  Json fields = Json::object();  // only those that are certain
  bool is_whole = false;
};

// Reads what follows a CDX line's timestamp:
//
//   url mime status digest redirect robotflags length offset filename
//   `-head-'               `---------------- tail ------------------'
//
// Indexers leave spaces in values, so columns are counted from the digest. A head or tail that can be read in
// two ways, or in none, is left out.
CdxColumns parse_cdx_columns(std::string_view urlkey, std::string_view text);

}  // namespace prefixsort
