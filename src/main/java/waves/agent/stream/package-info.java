/**
 * Carries one attempt's ordered records between two agents, striped over one TLS connection a link
 * and paced to that link's lease. Leases are in modelled wire bytes; offsets and buffers are in
 * real bytes.
 */
@NullMarked
package waves.agent.stream;

import org.jspecify.annotations.NullMarked;
