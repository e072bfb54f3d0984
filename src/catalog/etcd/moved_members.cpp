#include "catalog/etcd/moved_members.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <unistd.h>

#include <algorithm>
#include <memory>

#include "catalog/config/host_port.h"

namespace prefixsort {

std::vector<std::string> unnamed_hosts(std::string_view pem, const std::vector<std::string>& addresses) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> text(
      BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      text ? PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr) : nullptr, X509_free);
  if (!certificate) {
    ERR_clear_error();
    return {};
  }
  std::vector<std::string> unnamed;
  for (const std::string& address : addresses) {
    const HostPort place = HostPort::parse(address);
    const int found = place.is_number()
                          ? X509_check_ip_asc(certificate.get(), place.host.c_str(), 0)
                          : X509_check_host(certificate.get(), place.host.c_str(), 0, 0, nullptr);
    if (found == 0) unnamed.push_back(place.host);
  }
  return unnamed;
}

std::optional<std::string> explain_moved_members(const ClusterFile& cluster) {
  if (::access(cluster.certificate_file().c_str(), R_OK) != 0) return std::nullopt;
  std::vector<std::string> peers(cluster.etcd.size());
  std::ranges::transform(cluster.etcd, peers.begin(), &EtcdConfig::peer_address);
  const std::vector<std::string> unnamed = unnamed_hosts(read_file(cluster.certificate_file()), peers);
  if (unnamed.size() <= cluster.etcd.size() / 2) return std::nullopt;
  return fmt::format(
      "etcd cannot start, because the cluster's certificate does not name {}. To move a cluster, stop the "
      "nodes, "
      "run `prefixsort cluster init` with the new hosts in the same order, install its folder on them, "
      "remove the "
      "etcd-* folders, and start the nodes on their data folders",
      fmt::join(unnamed, ", "));
}

}  // namespace prefixsort
