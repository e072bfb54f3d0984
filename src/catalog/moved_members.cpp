#include "catalog/moved_members.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

#include "catalog/host_port.h"

namespace prefixsort {

std::optional<std::string> explain_moved_members(const ClusterFile& cluster) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(cluster.certificate_file().c_str(), "r"),
                                                       BIO_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr) : nullptr, X509_free);
  if (!certificate) {
    ERR_clear_error();
    return std::nullopt;
  }
  std::vector<std::string> unnamed;
  for (const EtcdConfig& member : cluster.etcd) {
    const HostPort place = HostPort::parse(member.peer_address);
    const int found = place.is_number()
                          ? X509_check_ip_asc(certificate.get(), place.host.c_str(), 0)
                          : X509_check_host(certificate.get(), place.host.c_str(), 0, 0, nullptr);
    if (found == 0) unnamed.push_back(place.host);
  }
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
