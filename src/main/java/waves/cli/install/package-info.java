/** The commands that issue and revoke the credentials of machines and users. */
@NullMarked
package waves.cli.install;

import org.jspecify.annotations.NullMarked;
